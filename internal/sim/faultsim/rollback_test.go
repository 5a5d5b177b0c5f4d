package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestARollbackFillsADiskThatWasEnlargedSinceItsPlan(t *testing.T) {
	for name, c := range map[string]struct {
		furtherPlans   int
		downInRollback bool
	}{"at once": {}, "after another plan": {furtherPlans: 1}, "while it is down": {downInRollback: true}} {
		t.Run(name, func(t *testing.T) {
			w := roomyTown(t)
			a := w.aps[0]
			resize := func(quota int64) {
				a.quota = quota
				a.crash(1, func() {})
				w.restsAt(t, "")
				require.InEpsilon(t, quota, w.active().Planned[0].Bytes(), 0.15)
			}
			resize(w.registry.diskBytes / 2)
			small := w.state().Active.Record.Number
			resize(w.registry.diskBytes)
			for range c.furtherPlans {
				w.publish()
				w.restsAt(t, "")
			}
			stage := ""
			if c.downInRollback {
				a.up, stage = false, "done"
				w.restsAt(t, stage)
			}
			w.leading().command(rollout.Command{Rollback: true, To: small})
			w.restsAt(t, stage)
			if c.downInRollback {
				a.start()
				w.restsAt(t, "")
			}
			require.Equal(t, rollout.ReasonRollback, w.state().Active.Basis.Reason, "no plan undoes it")
			w.requireAsFullAsOthers(t, a)
		})
	}
}

func TestARollbackFillsADiskThatHasShrunkSinceItsPlan(t *testing.T) {
	w := roomyTown(t)
	a, large := w.aps[0], w.state().Active.Record.Number
	a.quota = w.registry.diskBytes / 4
	a.crash(1, func() {})
	w.restsAt(t, "")
	w.leading().command(rollout.Command{Rollback: true, To: large})
	w.restsAt(t, "")
	require.Equal(t, rollout.ReasonRollback, w.state().Active.Basis.Reason)
	require.InEpsilon(t, a.quota, w.active().Planned[0].Bytes(), 0.15)
}

func TestASiteThatReturnsDuringARollbackEndsFull(t *testing.T) {
	for name, missedRelease := range map[string]bool{"it missed the release": true, "it went after the release": false} {
		t.Run(name, func(t *testing.T) {
			w := roomyTown(t)
			a := w.aps[0]
			a.up = !missedRelease
			w.runUntil(w.now + 30)
			w.multiply()
			_, err := w.rest()
			require.NoError(t, err)
			a.up = false
			w.restsAt(t, "done")
			w.leading().command(rollout.Command{Rollback: true})
			w.await(t, 30, w.pendingFor(rollout.ReasonRollback))
			a.start()
			require.NoError(t, w.repairedOrSaysSo())
			w.requireAsFullAsOthers(t, a)
		})
	}
}
