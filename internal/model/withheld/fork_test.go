package withheld_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	. "velmora.example/roadside.git/internal/model/withheld"
)

// A branch is a cluster's list, which revokes one more subject at each change.
type branch struct {
	version Version
	history History
	entries []Entry
}

// grown gives the branch after some more changes and restarts. It begins with a restart.
func (b branch) grown(random *rand.Rand, changes int) (states []branch) {
	for i := range changes {
		if i == 0 || random.IntN(40) == 0 {
			b.version.Revision++
			b.history = b.history.With(EpochStart{Epoch: Epoch(random.Uint64()), From: b.version.Revision})
		}
		b.version.Revision++
		b.version.Epoch = b.history.At(b.version.Revision)
		b.entries = append(slices.Clip(b.entries), Entry{Key: Key{Kind: Credential, Subject: fmt.Sprint("ap/", random.Uint64())}, Revision: b.version.Revision})
		states = append(states, b)
	}
	return states
}

func (b branch) after(has Version) []*Part {
	after, lacks := Start(b.version, has)
	if !lacks {
		return nil
	}
	run := Run(after, b.version, b.history, slices.DeleteFunc(slices.Clone(b.entries), func(e Entry) bool { return e.Revision <= after }), Keys{})
	for _, p := range run {
		p.Signed = []byte("signed")
	}
	return run
}

func offer(t *testing.T, l *List, offers ...[]*Part) *List {
	for _, parts := range offers {
		change, err := l.Consider(parts, Keys{})
		require.NoError(t, err)
		l.Apply(change)
	}
	return l
}

// follower has taken some of a branch's states, up to the last.
func follower(t *testing.T, random *rand.Rand, states []branch) *List {
	l := new(List)
	for i, state := range states {
		if i == len(states)-1 || random.IntN(30) == 0 {
			offer(t, l, state.after([]Version{l.Version(), {}}[random.IntN(2)]))
		}
	}
	return l
}

func TestAForkShowsWhereverItsBranchesHaveGot(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		length := func() int { return 1 + random.IntN([]int{3, 300}[seed%2]) }
		trunk := branch{version: Version{Cluster: cluster, Era: 1}}.grown(random, length())
		lost, kept := trunk[len(trunk)-1].grown(random, length()), trunk[len(trunk)-1].grown(random, length())
		origin := kept[len(kept)-1]
		node := follower(t, random, slices.Concat(trunk, kept))

		sound := follower(t, random, slices.Concat(trunk, kept)[:1+random.IntN(len(trunk)+len(kept))])
		require.True(t, node.Compare(sound.Version()).IsCovered(), "seed %d", seed)
		offer(t, node, sound.Branch())
		offer(t, sound, origin.after(sound.Version()))
		require.Equal(t, Same, sound.Compare(origin.version), "seed %d", seed)
		require.Equal(t, Same, node.Compare(origin.version), "seed %d", seed)

		site := follower(t, random, slices.Concat(trunk, lost))
		had := site.Version()
		offer(t, site, origin.after([]Version{had, {}}[random.IntN(2)]), origin.grown(random, 1)[0].after(origin.version))
		earlier, chain, later := site.Parts()
		site = offer(t, new(List), earlier, chain, later)
		require.Equal(t, had, site.Version(), "seed %d", seed)
		require.Equal(t, Forked, site.Compare(origin.version), "seed %d", seed)
		for _, e := range lost[len(lost)-1].entries {
			require.True(t, site.Revokes(e.Subject, "1", origin.version), "seed %d: the other branch overrules an entry", seed)
		}
		offer(t, node, site.Branch())
		require.True(t, node.Rivals(Keys{}) != nil || origin.version.Less(node.Latest()), "seed %d: the origin can't tell", seed)
	}
}

func TestWhatARetiredKeySignedProvesNoFork(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	trunk := branch{version: Version{Cluster: cluster, Era: 1}}.grown(random, 1)[0]
	stolen, sound := trunk.grown(random, 5)[4], trunk.grown(random, 5)[4]
	l := offer(t, new(List), stolen.after(Version{}))
	whole := sound.after(Version{})
	whole[0].Signer, whole[0].Oldest = 1, 1
	offer(t, l, whole)
	require.NotNil(t, l.Rivals(Keys{}))

	retired := Keys{InUse: 1, Oldest: 1}
	require.Nil(t, l.Rivals(retired))
	change, err := l.Consider(whole, retired)
	require.NoError(t, err)
	l.Apply(change)
	require.Equal(t, Same, l.Compare(sound.version))
}
