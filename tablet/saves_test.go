package tablet

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// writeOnlyTogether holds up the first write of a file with each suffix until the others have begun.
func (r *rider) writeOnlyTogether(suffixes ...string) {
	write, ctx := *r.disk.Load(), r.limit()
	all, met := context.WithCancel(ctx)
	r.w.Cleanup(met)
	var begun sync.Map
	var count atomic.Int32
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		at := slices.IndexFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(path, suffix) })
		if at < 0 {
			return write(path, b, mode)
		}
		_, again := begun.LoadOrStore(at, true)
		if !again && int(count.Add(1)) == len(suffixes) {
			met()
		}
		<-all.Done()
		return cmp.Or(ctx.Err(), write(path, b, mode))
	})
}

func TestEachAnswerWaitsForOneRoundOfSaves(t *testing.T) {
	w := newWorld(t)
	w.film(1, 4)
	r := w.rider(withSpool(t.TempDir()))
	r.writeOnlyTogether(placementFile, placementTwin)
	r.goTo(w.ap(&fakeAP{})).watch(0)
	r.until(func() bool { return len(r.held.chunks) == 1 && r.placement.record != nil })
	r.writeOnlyTogether(edition.ManifestSuffix, seat.ViewSuffix)
	view := r.beginFilm()
	r.writeOnlyTogether(seat.ViewSuffix, meter.ViewingSuffix, meter.ViewingSuffix+spool.TwinSuffix)
	require.True(t, r.give(r.limit(), view, 0))
}

func TestAChunkWhoseViewIsNotSavedIsNeitherGivenNorCounted(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(1)
	view, write := r.beginFilm(), *r.disk.Load()
	requireCounted := func(want float64) {
		r.locked(func() { require.InDelta(t, want, r.reporter.Totals()[experience.PlayedSeconds], 1e-6) })
		var saved float64
		for _, meter := range w.unrun(r.copied()).meters.Viewing.EarlierRuns() {
			for _, entry := range meter.Open {
				saved += entry.Seconds
			}
		}
		require.InDelta(t, want, saved, 1e-6, "after a power cut")
	}
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if strings.HasSuffix(path, seat.ViewSuffix) {
			return syscall.EIO
		}
		return write(path, b, mode)
	})
	r.goTo(nil) // Nothing is claimed.
	require.False(t, r.give(r.limit(), view, 0))
	requireCounted(0)
	r.replaceWrite(write)
	require.True(t, r.give(r.limit(), view, 0))
	requireCounted(4)
}

func TestAViewPlaysWhileAnotherIsBeingSaved(t *testing.T) {
	r := newWorld(t).holdingFilm(1)
	playing, write := r.beginFilm(), *r.disk.Load()
	var played atomic.Bool
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		id, isView := strings.CutSuffix(filepath.Base(path), seat.ViewSuffix)
		if isView && !strings.Contains(playing, id) {
			played.Store(r.give(r.limit(), playing, 0))
		}
		return write(path, b, mode)
	})
	r.beginFilm()
	require.True(t, played.Load())
}

func TestAViewGoesOnThoughItsManifestIsDamaged(t *testing.T) {
	w := newWorld(t)
	r := w.holdingFilm(1)
	view := r.beginFilm()
	r.halt()
	name := r.seats.Own.Views.Describe()[0].ManifestFile
	require.NoError(t, os.WriteFile(r.spool.Path(name), []byte("damaged"), 0o600))

	r = w.rider(withSpool(r.cfg.Spool), withCellular(w))
	require.True(t, r.give(r.limit(), view, 0))
	require.NoError(t, r.spool.Load(name, new([]byte)))
}
