package placement_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// pagedTable has several pages of entries, and may be in any of the formats.
func pagedTable(t testing.TB, r *rand.Rand) *placement.Table {
	small, rooted := randomTable(t, r), r.IntN(2) == 0
	var entries []placement.Entry
	for id := range chunk.TrackID(12 + r.IntN(200)) {
		e := small.Entries()[id%12]
		e.Track, e.Batch = id+1, uint8(r.IntN(3))
		if rooted && r.IntN(4) == 0 {
			e.Root = chunk.TrackID(r.Uint64())
		}
		entries = append(entries, e)
	}
	table, err := placement.NewTable(small.Layers(), entries)
	require.NoError(t, err)
	return table
}

func fileOf(t testing.TB, stored []byte) *placement.TableFile {
	file, err := placement.OpenTableFile(bytes.NewReader(stored), int64(len(stored)))
	require.NoError(t, err)
	return file
}

func copiesOf(s *placement.Share) (copies []placement.Copy) {
	for id := range s.Chunks() {
		e := s.Table().Entry(id.Track)
		lane, level := s.Table().Locate(id)
		copies = append(copies, placement.Copy{ID: id, Bytes: e.Bytes, Batch: e.Batch, Lane: lane, Level: level})
	}
	return copies
}

func TestAListSaysWhatItsShareSays(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		table := pagedTable(t, r)
		share := randomShare(r, table)
		lists, err := fileOf(t, table.Encode()).Lists(share.Encode(), randomTable(t, r).Empty().Encode())
		require.NoError(t, err)
		require.Len(t, lists, 1, "the second share is on another table")
		direct, err := table.List(share.Encode())
		require.NoError(t, err)
		saved, rest, err := placement.DecodeList(append(direct.Append(nil), "more"...))
		require.NoError(t, err)
		require.Equal(t, "more", string(rest))

		keep := func(id chunk.ID) bool { return id.Track%5 != 0 && (int32(id.Track)+id.Index)%7 != 0 }
		for _, l := range []*placement.List{lists[0], direct, saved} {
			require.Equal(t, share.Digest(), l.Digest())
			require.Equal(t, table.Digest(), l.Table())
			require.True(t, slices.Equal(share.Reach(), l.Reach()))
			require.Equal(t, copiesOf(share), slices.Collect(l.Copies()))
			require.Equal(t, where(share.Has), where(l.Has))
			require.Equal(t, where(share.Has), where(new(l.Walk()).Has))
			require.Equal(t, share.Restrict(keep).Encode(), l.Restrict(keep))
			require.Equal(t, share.Encode(), l.Restrict(share.Has))
			for _, e := range table.Entries() {
				want, got := chunk.NewSet(64), chunk.NewSet(64)
				share.Held(e.Track, want)
				l.Held(e.Track, got)
				require.Equal(t, want, got)
			}
		}
	})
}

func TestATableFileLocatesAsTheWholeTable(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		table := pagedTable(t, r)
		file := fileOf(t, table.Encode())
		require.Equal(t, table.Digest(), file.Digest())
		require.Equal(t, table.Lanes(), file.Lanes())
		one := placement.NewLocator(file)
		for _, track := range []chunk.TrackID{0, 1, 64, 65, 66, 129, chunk.TrackID(r.IntN(212)), 999} {
			require.NoError(t, one.Load(track))
			for index := range int32(150) {
				id := chunk.ID{Track: track, Index: index}
				require.Equal(t, placement.NewCut(table.Locate(id)), placement.NewCut(one.Locate(id)))
			}
		}
	})
}

func TestATableFileThatRotsGivesNoList(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	table := randomTable(t, r)
	stored, share := table.Encode(), randomShare(r, table).Encode()
	file := fileOf(t, stored)
	for at := range stored {
		stored[at] ^= 1
		_, err := file.Lists(share)
		require.ErrorIs(t, err, placement.ErrUnreadable, at)
		stored[at] ^= 1
	}
}

func FuzzTableFile(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(pagedTable(f, rand.New(rand.NewPCG(seed, 0))).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := placement.OpenTableFile(bytes.NewReader(data), int64(len(data)))
		if err != nil {
			return
		}
		one := placement.NewLocator(file)
		if one.Load(1) == nil {
			lane, level := one.Locate(chunk.ID{Track: 1})
			require.True(t, level == 0 || lane < file.Lanes())
		}
	})
}

func FuzzDecodeList(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 0))
	table := randomTable(f, r)
	list, err := table.List(randomShare(r, table).Encode())
	require.NoError(f, err)
	f.Add(list.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		l, _, err := placement.DecodeList(data)
		if err != nil {
			return
		}
		for c := range l.Copies() {
			require.True(t, l.Has(c.ID))
			require.Less(t, l.ReachOf(c.Lane), len(l.Reach()))
		}
	})
}
