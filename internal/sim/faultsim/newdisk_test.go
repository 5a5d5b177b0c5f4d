package faultsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewDiskFetchesNoWithdrawnTitle(t *testing.T) {
	w := roomyTown(t)
	a, lastOld := w.aps[0], w.registry.lastTrack
	a.up = false
	w.restsAt(t, "done")
	titles := len(w.registry.tracks)
	w.registry.tracks = nil
	for range titles {
		w.publish()
	}
	w.restsAt(t, "done")
	a.slow = 4
	a.wipe()
	a.start()
	withdrawn := 0
	w.await(t, 600, func() bool {
		stored := 0
		for id := range a.disk.intact {
			if id.Track <= lastOld {
				stored++
			}
		}
		withdrawn = max(withdrawn, stored)
		return w.active().Requires(0)
	})
	require.Zero(t, withdrawn)
	require.NoError(t, w.settle())
	w.requireAsFullAsOthers(t, a)
}
