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

	"velmora.example/roadside.git/internal/model/viewing"
)

func allowanceOf(limit int64, months viewing.Bytes) *allowance {
	return &allowance{limit: limit, monthlyBytes: monthlyBytes{months: months}, untold: viewing.Bytes{}, save: func(viewing.Bytes) error { return nil }}
}

func TestCellularThatWasSpentBeforeTheClockWasSetCounts(t *testing.T) {
	t.Parallel()
	a := allowanceOf(100, viewing.Bytes{"2030-02": 50})
	a.turnMonth(time.Unix(600, 0), time.Time{})
	a.spend(60)
	require.ErrorIs(t, a.refusal(), ErrCellularCap, "it may still be February")
	a.turnMonth(time.Date(2030, 3, 1, 0, 0, 0, 0, time.UTC), time.Time{})
	require.NoError(t, a.refusal())
	a.spend(40)
	require.ErrorIs(t, a.refusal(), ErrCellularCap)
}

func TestNoOneWrongClockGivesASecondCap(t *testing.T) {
	t.Parallel()
	right, unheard := time.Date(2030, 3, 9, 0, 0, 0, 0, time.UTC), time.Time{}
	behind, ahead := right.AddDate(0, -7, 0), right.AddDate(0, 7, 0)
	for name, clocks := range map[string][2]time.Time{
		"the tablet's is behind":              {behind, right},
		"and the origin's is yet to be heard": {behind, unheard},
		"the tablet's is ahead":               {ahead, right},
		"the origin's is behind":              {right, behind},
		"the origin's is ahead":               {right, ahead},
	} {
		for _, before := range []viewing.Bytes{{"2030-03": 60}, {"2029-01": 100}} {
			a := allowanceOf(100, before.Plus(nil))
			a.turnMonth(clocks[0], unheard)
			a.spend(1)
			a.turnMonth(clocks[0], clocks[1])
			require.NoError(t, a.refusal(), name)
			a.spend(99 - int(before["2030-03"]))
			require.ErrorIs(t, a.refusal(), ErrCellularCap, name)
			a.turnMonth(right, right)
			require.ErrorIs(t, a.refusal(), ErrCellularCap, "%s, and is put right", name)
			require.EqualValues(t, 100, a.months["2030-03"], name)
			a.turnMonth(right.AddDate(0, 1, 0), unheard)
			require.NoError(t, a.refusal(), "%s, and a month has passed", name)
		}
	}
}

func TestAClockThatStaysWrongGetsOneCapInEachMonth(t *testing.T) {
	t.Parallel()
	a := allowanceOf(100, viewing.Bytes{"2029-01": 100})
	for month := range 3 {
		right := time.Date(2030, time.Month(3+month), 9, 0, 0, 0, 0, time.UTC)
		a.turnMonth(right.AddDate(0, -2, 0), right)
		require.NoError(t, a.refusal())
		a.spend(100)
		require.ErrorIs(t, a.refusal(), ErrCellularCap)
	}
}

func TestADamagedCountReachesACapThatIsSetLater(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(spool, cellularFile), []byte("torn"), 0o600))
	for range 2 {
		r := w.rider(withSpool(spool))
		require.NoError(t, r.allowance.refusal())
		r.allowance.spend(1)
		r.allowance.setCentralLimit(1e9)
		require.ErrorIs(t, r.allowance.refusal(), ErrCellularCap)
		r.halt()
		r.allowance.turnMonth(time.Now().AddDate(0, 0, 32), time.Time{})
		require.NoError(t, r.allowance.refusal())
	}
}

func TestACountThatWaitsForTheDiskHoldsUpNothingElse(t *testing.T) {
	w := newWorld(t)
	r := w.rider(withSpool(t.TempDir()))
	write, writing, done := *r.disk.Load(), make(chan struct{}, 1), make(chan struct{})
	defer close(done)
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if filepath.Base(path) == cellularFile {
			writing <- struct{}{}
			<-done
		}
		return write(path, b, mode)
	})
	r.allowance.spend(100)
	<-writing
	require.Contains(t, w.call(http.MethodGet, r.address()+"/metrics", "").body, "cellular_month_bytes 100\n")
}

func TestAFullDiskCostsAChunkAndNotTheCellular(t *testing.T) {
	r := newWorld(t).holdingFilm(2)
	r.allowance.setCentralLimit(1e9)
	write := *r.disk.Load()
	var wasFull atomic.Bool
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if filepath.Base(path) == cellularFile && !wasFull.Swap(true) {
			return syscall.ENOSPC
		}
		return write(path, b, mode)
	})
	r.allowance.spend(100)
	require.True(t, wasFull.Load())
	require.NoError(t, r.allowance.refusal())
}

func TestTheCapAndTheClaimsBeginAMonthTogether(t *testing.T) {
	t.Parallel()
	a, midnight := allowanceOf(0, viewing.Bytes{}), time.Date(2030, 3, 1, 0, 0, 0, 0, time.UTC)
	for second := -2; second < 2; second++ {
		own := midnight.Add(time.Duration(second) * time.Second)
		a.turnMonth(own, own.Add(-time.Second))
		a.spend(1)
	}
	_, claimed := a.read()
	require.Equal(t, a.months, claimed)
}
