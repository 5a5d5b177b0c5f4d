package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// randomTable has tracks 1 to 12, in both layers. Some are longer than a band has lanes. Each
// layer is as likely to have rungs as not.
func randomTable(t testing.TB, r *rand.Rand) *placement.Table {
	return tableWithRungs(t, r, [2]int{max(1, r.IntN(2)*(2+r.IntN(3))), max(1, r.IntN(2)*placement.Rungs)})
}

func tableWithRungs(t testing.TB, r *rand.Rand, rungs [2]int) *placement.Table {
	layers := make([][]placement.Band, 2)
	for i := range layers {
		for band := range 5 * rungs[i] {
			layers[i] = append(layers[i], placement.Band{From: float32(band % 5 * 40), Lanes: 1 + r.Int32N(20), Rung: uint8(band / 5)})
		}
	}
	var entries []placement.Entry
	for id := range chunk.TrackID(12) {
		e := placement.Entry{Track: id + 1, Bytes: 100 + r.Int64N(100), Layer: uint8(r.IntN(2))}
		e.Spans = randomSpans(r, rungs[e.Layer])
		if e.Layer == 0 {
			e.Next = randomSpans(r, rungs[1])
		}
		entries = append(entries, e)
	}
	table, err := placement.NewTable(layers, entries)
	require.NoError(t, err)
	return table
}

func randomSpans(r *rand.Rand, rungs int) (spans []placement.Span) {
	rung := uint8(r.IntN(rungs))
	for end := int32(0); len(spans) < 5 && r.IntN(8) > 0; {
		end += r.Int32N(30)
		spans = append(spans, placement.Span{End: end, Level: uint8(r.IntN(10)), Rung: rung})
	}
	return spans
}

func randomShare(r *rand.Rand, table *placement.Table) *placement.Share {
	var cuts []placement.Cut
	for lane := range table.Lanes() {
		if r.IntN(2) == 0 {
			cuts = append(cuts, placement.NewCut(lane, uint8(1+r.IntN(10))))
		}
	}
	s := placement.NewShare(table, cuts, nil)
	if r.IntN(2) == 0 {
		s = s.With(where(func(chunk.ID) bool { return r.IntN(6) == 0 }))
	}
	if r.IntN(2) == 0 {
		return s
	}
	return s.Restrict(func(id chunk.ID) bool { return id.Track != 3 && r.IntN(5) > 0 })
}

func randomPlacement(t testing.TB, r *rand.Rand) *placement.Placement {
	table, shares := randomTable(t, r), make([]*placement.Share, 1+r.IntN(9))
	for ap := range shares {
		shares[ap] = randomShare(r, table)
	}
	p := placement.New(table, shares)
	p.Number, p.Base = placement.Number{Era: 2, Serial: 7}, placement.Number{Era: 1, Serial: 9}
	p.Shares[0], p.Unconfirmed[0] = randomShare(r, randomTable(t, r)), true
	return p
}

// where lists the chunks, of all that a random table can have and more, that pass a test.
func where(test func(chunk.ID) bool) (ids []chunk.ID) {
	for track := range chunk.TrackID(14) {
		for index := int32(-1); index < 160; index++ {
			if id := (chunk.ID{Track: track, Index: index}); test(id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

func seeds(t *testing.T, test func(r *rand.Rand)) {
	for seed := range uint64(100) {
		t.Log("seed", seed)
		test(rand.New(rand.NewPCG(seed, 0)))
	}
}

func TestEveryWayOfAskingAgrees(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		p := randomPlacement(t, r)
		index := p.Index()
		for ap := range int32(len(p.Shares) + 1) {
			require.Equal(t, where(p.Share(ap).Has), slices.Collect(p.Share(ap).Chunks()))
			required := where(func(id chunk.ID) bool { return p.Requires(ap) && p.Share(ap).Has(id) })
			require.Equal(t, required, where(func(id chunk.ID) bool { return slices.Contains(index.Holders(id, nil), ap) }))
			require.Equal(t, required, where(func(id chunk.ID) bool {
				held := chunk.Set{1, 2, 3}
				p.Held(ap, &chunk.Track{ID: id.Track, Count: 160}, held)
				return held.Has(id.Index)
			}))
		}
	})
}

func TestRestrictKeepsExactlyWhatItIsTold(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		s, base := randomShare(r, randomTable(t, r)), randomShare(r, randomTable(t, r))
		both := where(func(id chunk.ID) bool { return s.Has(id) && base.Has(id) })
		require.Equal(t, both, where(s.Within(base).Has))
		require.Equal(t, both, where(s.Without(where(func(id chunk.ID) bool { return !base.Has(id) })).Has))
		require.True(t, base.Covers(s.Within(base)))
		require.Same(t, s, s.Within(s))
	})
}

func TestSinglesAreExact(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		s, more := randomShare(r, randomTable(t, r)), where(func(chunk.ID) bool { return r.IntN(9) == 0 })
		cuts := placement.NewShare(s.Table(), s.Cuts(), nil)
		require.Equal(t, where(func(id chunk.ID) bool {
			_, level := s.Table().Locate(id)
			return s.Has(id) || level > 0 && !cuts.Has(id) && slices.Contains(more, id)
		}), where(s.With(more).Has))

		var odd []chunk.ID
		for id, held := range s.Exceptions() {
			require.Equal(t, s.Has(id), held)
			odd = append(odd, id)
		}
		require.Equal(t, slices.Concat(slices.Collect(cuts.Minus(s)), slices.Collect(s.Minus(cuts))), odd)
	})
}

func TestDiffCountsTheChunksThatMinusLists(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		from, to := randomTable(t, r), randomTable(t, r)
		have, want := randomShare(r, from), randomShare(r, to)
		require.Equal(t, where(func(id chunk.ID) bool { return want.Has(id) && !have.Has(id) }), slices.Collect(want.Minus(have)))
		diff := placement.NewDiff(from, to, nil)
		require.Equal(t, want.BytesBeyond(have), diff.Bytes(have, want))
		require.Equal(t, want.Bytes(), diff.Bytes(nil, want))
		for _, have := range []*placement.Share{want, randomShare(r, to), want.Restrict(func(chunk.ID) bool { return r.IntN(30) > 0 })} {
			require.Equal(t, where(func(id chunk.ID) bool { return want.Has(id) && !have.Has(id) }), slices.Collect(want.Minus(have)))
			require.Equal(t, want.BytesBeyond(have), placement.NewDiff(to, to, nil).Bytes(have, want))
		}
	})
}

func TestPlacementSurvivesEncoding(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		p := randomPlacement(t, r)
		q, err := placement.Decode(p.Encode())
		require.NoError(t, err)
		require.Equal(t, p.Encode(), q.Encode())
		require.Equal(t, []placement.Number{p.Number, p.Base}, []placement.Number{q.Number, q.Base})
		for ap := range p.Shares {
			require.Equal(t, where(p.Shares[ap].Has), where(q.Shares[ap].Has))
			require.Equal(t, where(p.Planned[ap].Has), where(q.Planned[ap].Has))
		}
	})
}

func TestNewerFormatsAndForeignTablesAreRefused(t *testing.T) {
	p := randomPlacement(t, rand.New(rand.NewPCG(1, 0)))
	newer := func(b []byte, than byte) []byte { b[3] = than + 1; return b }
	_, err := placement.Decode(newer(p.Encode(), 1))
	require.ErrorContains(t, err, "format version 2")
	_, err = placement.DecodeTable(newer(p.Table.Encode(), placement.TableVersion))
	require.ErrorContains(t, err, "format version 4")
	_, err = placement.DecodeShare(newer(p.Planned[0].Encode(), placement.ShareVersion), p.Table)
	require.ErrorContains(t, err, "format version 3")
	_, err = placement.DecodeShare(p.Shares[0].Encode(), p.Table)
	require.ErrorContains(t, err, "needs track table")
}

func TestRecordNamesOnlyTheRightShareForEachAccessPoint(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		p := randomPlacement(t, r)
		tree := p.Tree()
		record := placement.Record{Root: tree.Root()}
		for ap := range int32(len(p.Shares)) {
			digest := p.Shares[ap].Digest()
			require.True(t, record.Names(ap, digest, tree.Proof(ap)))
			require.False(t, record.Names(ap, p.Table.Empty().Digest(), tree.Proof(ap)))
			require.False(t, record.Names(ap+1, digest, tree.Proof(ap)))
		}
	})
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(4) {
		f.Add(randomPlacement(f, rand.New(rand.NewPCG(seed, 0))).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := placement.Decode(data); err == nil {
			again, err := placement.Decode(p.Encode())
			require.NoError(t, err)
			require.Equal(t, p.Tree().Root(), again.Tree().Root())
			p.Held(1, &chunk.Track{ID: 1, Count: 64}, chunk.NewSet(64))
		}
	})
}

func FuzzDecodeTable(f *testing.F) {
	for _, rungs := range [][2]int{{1, 1}, {2, 4}} {
		f.Add(tableWithRungs(f, rand.New(rand.NewPCG(1, 0)), rungs).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := placement.DecodeTable(data); err == nil {
			s := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
			for id := range s.Chunks() {
				require.True(t, s.Has(id))
				break
			}
		}
	})
}

func FuzzDecodeShare(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 0))
	table := randomTable(f, r)
	for range 4 {
		f.Add(randomShare(r, table).Encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := placement.DecodeShare(data, table); err == nil {
			require.Equal(t, where(s.Has), slices.Collect(s.Chunks()))
		}
	})
}
