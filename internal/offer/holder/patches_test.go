package holder_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// patchedOrder asks for the lanes 1 and 2 after 0 and 1, and names peer 9 for the new one.
func patchedOrder(seq uint64) *duty.Order {
	old, next := lanes(0, 1), lanes(1, 2)
	o := order(seq, 1, old, nil, nil)
	o.Pending = duty.Part{Digest: next.Digest(), Patch: &duty.Patch{Base: old.Digest(), Share: next.PatchFrom(old)}}
	o.Pending.Patch.AddFeeds(1, duty.Feeds{From: [3]int32{9, duty.Origin, duty.Origin}})
	return o
}

func TestAPatchedShareKeepsTheFeedsOfItsOtherLanes(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 1, lanes(0, 1), nil, nil))
	r.take(patchedOrder(2))
	r.restart()
	fills := r.fill()
	require.Len(t, fills, 12)
	for _, fill := range fills {
		lane, _ := table.Locate(fill.ID)
		require.Equal(t, []int32{7, 7, 9}[lane], fill.From)
	}
	require.True(t, r.ready(lanes(1, 2)))
}

func TestAPatchOnAShareThatIsGoneIsLeftForTheNextOrder(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(patchedOrder(2))
	require.Zero(t, r.Report(0).Seq)
	require.True(t, r.Report(0).TakesPatches)
}

func TestAfterAPatchThatDoesNotFitTheShareIsAskedForWhole(t *testing.T) {
	for name, spoil := range map[string]func(*duty.Patch){
		"another share": func(p *duty.Patch) { p.Share = lanes(1, 3).PatchFrom(lanes(0, 1)) },
		"no share":      func(p *duty.Patch) { p.Share = p.Share[:len(p.Share)-1] },
		"no feeds":      func(p *duty.Patch) { p.Feeds = nil },
		"further feeds": func(p *duty.Patch) { p.AddFeeds(1, duty.Feeds{}) },
	} {
		r, o := newRig(t, 1e6), patchedOrder(2)
		r.take(order(1, 1, lanes(0, 1), nil, nil))
		spoil(o.Pending.Patch)
		var lists []*placement.List
		for _, share := range r.Lacks(o) {
			list, err := table.List(share)
			require.NoError(t, err)
			lists = append(lists, list)
		}
		require.Error(t, r.Order(o, lists...), name)
		require.False(t, r.Report(0).TakesPatches, name)
		r.take(order(2, 1, lanes(0, 1), lanes(1, 2), nil))
		require.Equal(t, lanes(1, 2).Digest(), r.Report(0).Pending)
		require.True(t, r.Report(0).TakesPatches)
	}
}
