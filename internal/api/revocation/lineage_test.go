package revocation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

// join has a cluster open a stream, and send a whole list.
func (b *bench) join(lineage string, version trust.ListVersion, names ...string) {
	b.Follow(lineage)
	b.answer(lineage, b.sign(whole, version, "", names...))
}

// refusesOnly checks which of some names are refused, now and after a restart.
func (b *bench) refusesOnly(names ...string) {
	b.t.Helper()
	for range 2 {
		var refused []string
		for _, name := range []string{"old", "undone", "new"} {
			if b.refuses(name, "1") {
				refused = append(refused, name)
			}
		}
		require.Equal(b.t, names, refused)
		require.NoError(b.t, b.Settle())
		require.NoError(b.t, b.restart())
	}
}

// answer is HearFrom, but waits for a slow disk.
func (b *bench) answer(lineage string, list *trust.RevocationList) {
	refused, _ := b.take(lineage, []*trust.RevocationList{list})
	require.NoError(b.t, refused)
	require.NoError(b.t, b.Settle())
}

func TestASiteTakesTheListOfANewClusterThatHasAddedIt(t *testing.T) {
	b := newBench(t)
	b.join("first", at(1, 40), "undone")
	b.join("first", at(2, 50), "old")
	require.NoError(t, b.restart())
	require.True(t, b.Follow("second"))
	require.Equal(t, whole, b.Wants())
	b.join("second", at(1, 7), "new")
	require.Equal(t, at(1, 7), b.Wants())
	require.False(t, b.Owed())
	b.refusesOnly("new")

	b.answer("first", b.sign(whole, at(2, 50), "", "old"))
	b.refusesOnly("new")

	b.join("first", at(3, 1))
	require.True(t, b.Owed(), "the first cluster is restored from a backup that lacks both")
	b.refusesOnly("old", "undone")
	b.join("second", at(1, 0))
	b.refusesOnly("new")
}

func TestNoOtherListMakesASiteForgetARevocation(t *testing.T) {
	for name, bring := range map[string]func(*bench){
		"a node that lags":                    func(b *bench) { b.join("first", at(1, 7)) },
		"a restore":                           func(b *bench) { b.join("first", at(2, 1)) },
		"a restore that has lost its lineage": func(b *bench) { b.join("second", at(2, 1)) },
		"a node that names no lineage":        func(b *bench) { b.join("", at(1, 7)) },
		"a cluster that has not added it":     func(b *bench) { b.Follow(""); b.answer("second", b.sign(whole, at(1, 7), "")) },
		"another cluster beside the stream":   func(b *bench) { b.answer("second", b.sign(whole, at(1, 70), "")) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.join("first", at(1, 50), "old")
			bring(b)
			b.refusesOnly("old")
		})
	}
}

func TestAnEarlierReleasesListStaysUntilAsNewAOneNamesItsLineage(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 50), "", "old")))
	b.join("first", at(1, 7))
	require.Equal(t, whole, b.Wants())
	b.refusesOnly("old")
	b.join("first", at(1, 50), "old")
	require.Equal(t, at(1, 50), b.Wants())
	b.join("second", at(1, 7), "new")
	b.refusesOnly("new")
}
