package faultsim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
)

// uncopied counts the chunks of the active placement's titles that no access point offers.
func (w *world) uncopied() (none, all int) {
	for _, e := range w.active().Table.Entries() {
		for index := range e.Count() {
			id := chunk.ID{Track: e.Track, Index: index}
			if !w.isOffered(id) {
				none++
			}
			all++
		}
	}
	return none, all
}

func (w *world) resizeAll(quota int64) {
	for _, a := range w.aps {
		a.quota = quota
		a.crash(1, func() {})
	}
}

// A plan gives no copy to the chunks that are worth least, so smaller disks leave more without. A rollback is to add none to those.
func TestARollbackOntoHalvedDisksLeavesOutNoMoreThanAFreshPlan(t *testing.T) {
	for _, roominess := range []int64{4, 6} {
		t.Run(fmt.Sprint(roominess), func(t *testing.T) {
			t.Parallel()
			townWith := func(part int64) *world {
				w := newWorld(1, 3, 12)
				for range 10 {
					w.publish()
				}
				w.registry.diskBytes *= roominess
				w.resizeAll(w.registry.diskBytes / part)
				w.restsAt(t, "")
				return w
			}
			w := townWith(1)
			before := w.state().Active.Record.Number
			for range 6 {
				w.publish()
			}
			w.restsAt(t, "")
			w.resizeAll(w.registry.diskBytes / 2)
			require.NoError(t, w.repairedOrSaysSo())
			w.leading().command(rollout.Command{Rollback: true, To: before})
			require.NoError(t, w.repairedOrSaysSo())
			require.Equal(t, rollout.ReasonRollback, w.state().Active.Basis.Reason)
			require.Zero(t, w.belowTargets(w.aps))
			require.NoError(t, w.judge())

			none, all := w.uncopied()
			fresh, _ := townWith(2).uncopied()
			require.LessOrEqual(t, none, fresh+all/20)
		})
	}
}
