package tablet

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/tablet/internal/meter"
)

func TestADamagedCountReachesACapThatIsSetLater(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(spool, meter.CellularFile), []byte("torn"), 0o600))
	for range 2 {
		r := w.rider(withSpool(spool))
		require.NoError(t, r.meters.Allowance.Refusal())
		r.meters.Allowance.Spend(1)
		r.meters.Allowance.SetCentralLimit(1e9)
		require.ErrorIs(t, r.meters.Allowance.Refusal(), ErrCellularCap)
		r.halt()
		r.meters.Allowance.TurnMonth(time.Now().AddDate(0, 0, 32), time.Time{})
		require.NoError(t, r.meters.Allowance.Refusal())
	}
}

func TestACountThatWaitsForTheDiskHoldsUpNothingElse(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		r := w.rider(withSpool(t.TempDir()))
		write, writing, done := *r.disk.Load(), make(chan struct{}, 1), make(chan struct{})
		defer close(done)
		r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
			if filepath.Base(path) == meter.CellularFile {
				writing <- struct{}{}
				<-done
			}
			return write(path, b, mode)
		})
		r.meters.Allowance.Spend(100)
		<-writing
		require.Contains(t, w.call(http.MethodGet, r.address()+"/metrics", "").body, "cellular_month_bytes 100\n")
	})
}

func TestAFullDiskCostsAChunkAndNotTheCellular(t *testing.T) {
	r := newWorld(t).holdingFilm(2)
	r.meters.Allowance.SetCentralLimit(1e9)
	write := *r.disk.Load()
	var wasFull atomic.Bool
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if filepath.Base(path) == meter.CellularFile && !wasFull.Swap(true) {
			return syscall.ENOSPC
		}
		return write(path, b, mode)
	})
	r.meters.Allowance.Spend(100)
	require.True(t, wasFull.Load())
	require.NoError(t, r.meters.Allowance.Refusal())
}
