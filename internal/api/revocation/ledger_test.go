package revocation

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

type bench struct {
	*Ledger
	t         *testing.T
	authority *trust.Authority
	path      string
}

func newBench(t *testing.T) *bench {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	b := &bench{t: t, authority: authority, path: filepath.Join(t.TempDir(), "revocations")}
	require.NoError(t, b.restart())
	return b
}

func (b *bench) restart() error {
	b.Ledger = New(b.path, b.authority.Bundle, new(trust.Revocations))
	return b.Load()
}

func at(era uint32, revision int64) trust.ListVersion {
	return trust.ListVersion{Era: era, Revision: revision}
}

// sign gives a list that leaves some access points only this serial.
func (b *bench) sign(from, to trust.ListVersion, serial string, names ...string) *trust.RevocationList {
	list := trust.RevocationList{From: from, Version: to, Only: map[string]string{}, Since: map[string]trust.ListVersion{}}
	for _, name := range names {
		list.Only["ap/"+name], list.Since["ap/"+name] = serial, to
	}
	list.Notice = b.authority.Notice(list)
	return b.authority.Seal(list)
}

func (b *bench) refuses(name, serial string) bool {
	return b.inForce.Revoked(trust.Identity{Role: trust.RoleAP, Name: name, Serial: serial})
}

var whole trust.ListVersion

func TestAChangeCostsTheDiskAndATabletOnlyItself(t *testing.T) {
	b := newBench(t)
	var many []string
	for i := range 2000 {
		many = append(many, fmt.Sprint(i))
	}
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "", many...)))
	require.NoError(t, b.restart())
	before, err := os.Stat(b.path)
	require.NoError(t, err)
	change := b.sign(at(1, 5), at(1, 6), "", "stolen")
	require.NoError(t, b.Take(change, change))
	after, err := os.Stat(b.path)
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
	require.Less(t, after.Size()-before.Size(), int64(600))

	require.NoError(t, b.restart())
	require.True(t, b.refuses("stolen", "1"))
	require.True(t, b.refuses("1999", "1"))
	require.Equal(t, []trust.Signed{change.Notice}, b.Notices(at(1, 5)))
	require.Len(t, b.Notices(whole), 2)
	require.Empty(t, b.Notices(at(1, 6)))
}

func TestTheWholeListIsWantedOnlyWhenChangesWillNotDo(t *testing.T) {
	for cause, bring := range map[string]func(*bench){
		"a gap": func(b *bench) {
			require.ErrorIs(t, b.Take(b.sign(at(1, 7), at(1, 8), "", "next")), ErrGap)
			require.Equal(t, at(1, 6), b.Version(), "no access point can hide a change from a tablet")
		},
		"too many parts": func(b *bench) {
			b.mostParts = 2
			require.NoError(t, b.Take(b.sign(at(1, 6), at(1, 7), "", "next")))
		},
	} {
		b := newBench(t)
		require.NoError(t, b.Take(b.sign(whole, at(1, 5), ""), b.sign(at(1, 5), at(1, 6), "", "stolen")))
		require.Equal(t, at(1, 6), b.Wants(), cause)
		bring(b)
		require.Zero(t, b.Wants(), cause)
		require.NoError(t, b.Take(b.sign(whole, at(1, 8), "", "stolen", "next"), b.sign(whole, at(1, 7), "")))
		require.Equal(t, at(1, 8), b.Wants(), cause)
		require.True(t, b.refuses("next", "1"), "a node that lags undoes nothing")
	}
}

func TestWhatARestoreUndidStaysInForceUntilALaterEntryComes(t *testing.T) {
	b := newBench(t)
	undone := b.sign(at(1, 5), at(1, 9), "", "stolen")
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), ""), undone, b.sign(whole, at(2, 0), ""), b.sign(at(2, 0), at(2, 3), "", "later")))
	require.NoError(t, b.restart())
	require.True(t, b.refuses("stolen", "1"))
	require.True(t, b.refuses("later", "1"))
	var handed []*trust.RevocationList
	require.NoError(t, b.HandBack(t.Context(), func(_ context.Context, list *trust.RevocationList) error {
		handed = append(handed, list)
		return nil
	}))
	require.Equal(t, []*trust.RevocationList{undone}, handed)

	require.NoError(t, b.Take(b.sign(at(2, 3), at(2, 9), "2", "stolen")))
	require.True(t, b.refuses("stolen", "1"))
	require.False(t, b.refuses("stolen", "2"), "it was enrolled anew")
	require.False(t, b.Owed())
}

func TestAFlippedBitOrATornEndIsRefusedOrChangesNothing(t *testing.T) {
	b := newBench(t)
	require.NoError(t, b.Take(b.sign(whole, at(1, 5), "", "stolen")))
	first, err := os.ReadFile(b.path)
	require.NoError(t, err)
	require.NoError(t, b.Take(b.sign(at(1, 5), at(1, 9), "", "left")))
	sound, err := os.ReadFile(b.path)
	require.NoError(t, err)
	var harmed [][]byte
	for i := range sound {
		for bit := range 8 {
			flipped := slices.Clone(sound)
			flipped[i] ^= 1 << bit
			harmed = append(harmed, flipped)
		}
		if i != len(first) { // That is the file from before the change.
			harmed = append(harmed, sound[:i])
		}
	}
	want, err := decode(b.authority.Bundle, sound)
	require.NoError(t, err)
	for i, damaged := range harmed {
		parts, err := decode(b.authority.Bundle, damaged)
		if err == nil {
			require.Equal(t, want, parts, "harm %d", i)
		}
	}

	require.NoError(t, os.WriteFile(b.path, sound[:len(sound)-1], 0o600))
	require.NoError(t, os.Remove(b.path+".copy"))
	require.Error(t, b.restart())
	require.Zero(t, b.Wants(), "the origin then sends its own")
	require.True(t, b.inForce.Unknown.Load())
	require.NoError(t, os.WriteFile(b.path+".copy", sound, 0o600))
	require.NoError(t, b.Load())
	require.False(t, b.inForce.Unknown.Load())
	require.True(t, b.refuses("stolen", "1") && b.refuses("left", "1"))
	mended, err := os.ReadFile(b.path)
	require.NoError(t, err)
	require.Equal(t, sound, mended)
}

func TestAFlippedBitInAnEarlierReleasesFileIsRefusedOrChangesNothing(t *testing.T) {
	b := newBench(t)
	list := b.sign(whole, at(1, 9), "", "stolen")
	list.Only["monitor/left"] = ""
	sound, err := fleetapi.Pack(b.authority.Seal(*list))
	require.NoError(t, err)
	for bit := range 8 * len(sound) {
		damaged := slices.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(b.path, damaged, 0o600))
		require.NoError(t, os.RemoveAll(b.path+".copy"))
		if b.restart() != nil {
			require.Zero(t, b.Wants(), "bit %d", bit)
			require.True(t, b.inForce.Unknown.Load(), "bit %d", bit)
			continue
		}
		require.False(t, b.inForce.Unknown.Load(), "bit %d", bit)
		require.Equal(t, list.Version, b.Version(), "bit %d", bit)
		require.True(t, b.refuses("stolen", "1"), "bit %d", bit)
		require.True(t, b.inForce.Revoked(trust.Identity{Role: trust.RoleMonitor, Name: "left", Serial: "1"}), "bit %d", bit)
	}
}

func TestTheFilesOfEarlierReleasesAreRead(t *testing.T) {
	for _, kind := range []string{"an access point's", "a tablet's", "an unsealed one"} {
		b := newBench(t)
		list := b.sign(whole, at(1, 5), "", "stolen")
		if kind == "an unsealed one" {
			list.Seal, list.Only["tablet/lost"] = nil, ""
		}
		content, err := fleetapi.Pack(list)
		if kind == "a tablet's" {
			content, err = wire.CBOR.Marshal(list.Notice)
		}
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(b.path, content, 0o600))
		require.NoError(t, os.WriteFile(b.path+".copy", content, 0o600))
		for range 2 {
			require.NoError(t, b.restart(), kind)
			require.True(t, b.refuses("stolen", "1"), kind)
			require.Equal(t, at(1, 5), b.NoticeVersion(), kind)
		}
		if list.Seal == nil {
			require.True(t, b.inForce.Revoked(trust.Identity{Role: trust.RoleTablet, Name: "lost", Serial: "1"}))
			require.Zero(t, b.Wants())
			continue
		}
		require.NoError(t, b.Take(b.sign(at(1, 5), at(1, 6), "", "next")))
		require.NoError(t, b.restart(), kind)
		require.True(t, b.refuses("next", "1"), kind)
	}
}
