package tablet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/meter"
)

// A teller is an access point behind which an origin saves each claim once it has answered.
type teller struct {
	mu      sync.Mutex
	ledger  *viewing.Ledger
	bytes   viewing.Bytes
	seconds float64
	// deafTo is the meter of a tablet that counts as killed.
	deafTo uint64
}

func (w *world) teller() (*teller, *fakeAP) {
	o := &teller{ledger: viewing.NewLedger(nil)}
	return o, w.ap(&fakeAP{claim: func(_ *http.Request, claim viewing.Claim) (viewing.Receipt, error) {
		o.mu.Lock()
		defer o.mu.Unlock()
		if claim.Meter == o.deafTo {
			return viewing.Receipt{}, errors.New("it was never sent")
		}
		receipt, err := o.ledger.Take(time.Now(), viewing.Sender{Credential: "ap/stop"}, &claim, viewing.Unpublished{})
		receipt.Signature = w.authority.Sign(trust.DomainViewing, receipt.Message(claim.Meter)).Signature
		if batch := o.ledger.Batch(time.Now()); batch != nil {
			o.ledger.Saved(batch)
			o.bytes = o.bytes.Plus(batch.Cellular)
			for _, seconds := range batch.Months[viewing.MonthOf(time.Now())] {
				o.seconds += seconds
			}
		}
		return receipt, errors.Join(err, claim.Check())
	}})
}

func TestCellularIsCountedOnceThroughStopsCopiesAndLostClaims(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	for range 3 {
		r := w.rider(withSpool(spool)).goTo(w.ap(&fakeAP{})) // It passes no claim on.
		r.meters.Allowance.Spend(1000)
		r.followAllowance()
		require.Error(t, r.meters.Spending.SendClaims(r.links, false))
		r.halt()
	}
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(spool)))
	origin, ap := w.teller()
	for _, spool := range []string{spool, spool, copied} {
		r := w.rider(withSpool(spool)).goTo(ap)
		require.NoError(t, r.meters.Spending.SendClaims(r.links, false))
		r.halt()
		require.Equal(t, viewing.Bytes{viewing.MonthOf(time.Now()): 3000}, origin.bytes)
	}
	require.Empty(t, w.unrun(spool).meters.Spending.EarlierRuns(), "the origin has saved all")
}

func TestATabletThatRestartsOftenSendsAllOfALongMeter(t *testing.T) {
	w, spool := newWorld(t), t.TempDir()
	const titles = 500
	long := viewing.NewMeter(7)
	for i := range titles {
		long.Add(viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: fmt.Sprint("film ", i), Seconds: 1})
	}
	require.NoError(t, w.unrun(spool).spool.Save(meter.FileOf(&long, meter.ViewingSuffix), long))
	origin, ap := w.teller()
	for range 3 {
		r := w.rider(withSpool(spool)).goTo(ap)
		_, err := r.meters.Viewing.SendClaims(r.links)
		require.NoError(t, err)
		r.halt()
	}
	require.InDelta(t, titles, origin.seconds, 1e-6)
}

func TestAClockIsDoubtedOnlyOnASignThatItIsWrong(t *testing.T) {
	w, later := newWorld(t), time.Now().AddDate(0, 3, 0)
	for name, c := range map[string]struct {
		// The origin's clock is heard in the run before, and after the viewing unless that is zero.
		before, after time.Time
		doubted       bool
	}{
		"it is not heard again":         {before: time.Now()},
		"it was later before the start": {before: later, doubted: true},
		"it turns out to be later":      {before: time.Now(), after: later, doubted: true},
	} {
		r := w.rider(withSpool(t.TempDir()))
		watch := func() {
			require.Equal(t, http.StatusOK, w.call(http.MethodPut, r.address()+"/views/"+rand.Text(), `{"shown":30,"title":"film"}`).StatusCode)
		}
		r.meters.NoteOriginsClock(c.before)
		watch()
		r.halt()
		r = w.rider(withSpool(r.cfg.Spool))
		watch()
		r.meters.NoteOriginsClock(c.after)
		r.halt()
		require.Equal(t, c.doubted, w.unrun(r.cfg.Spool).meters.Viewing.EarlierRuns()[meter.FileOf(r.meters.Viewing.Current(), meter.ViewingSuffix)].Doubted, name)
	}
}

func TestAnyAnswerOverCellularTellsTheOriginsClock(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		r := w.rider(withCellular(w))
		newRationer(r.engine).ask()
		require.WithinDuration(t, time.Now(), r.meters.OriginsTime(), time.Minute)
	})
}

func TestARunningTabletSavesAndClaimsItsCellularUnasked(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		w := newWorld(t)
		origin, ap := w.teller()
		r := w.rider(withSpool(t.TempDir())).goTo(ap)
		r.meters.Allowance.Spend(1000)
		r.until(func() bool {
			origin.mu.Lock()
			defer origin.mu.Unlock()
			_, unsaved := r.meters.Spending.State()
			return origin.bytes.Total() == 1000 && unsaved == 0
		})
		require.Len(t, r.spool.ListTwins(meter.SpentSuffix), 1)
	})
}

// failWrites has the spool refuse the files whose names hold a word.
func (r *rider) failWrites(word string) {
	write := *r.disk.Load()
	r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
		if strings.Contains(filepath.Base(path), word) {
			return syscall.EIO
		}
		return write(path, b, mode)
	})
}

func TestAKillAtAnyWriteLeavesTheOriginWithWhatTheTabletSaved(t *testing.T) {
	w := newWorld(t)
	for kill := range 8 {
		origin, ap := w.teller()
		r := w.rider(withSpool(t.TempDir())).goTo(ap)
		write, left := *r.disk.Load(), t.TempDir()
		var disk sync.Mutex
		var writes int
		r.replaceWrite(func(path string, b []byte, mode fs.FileMode) error {
			disk.Lock()
			defer disk.Unlock()
			if name := filepath.Base(path); name != meter.CellularFile && !strings.Contains(name, meter.SpentSuffix) {
				return write(path, b, mode)
			}
			r.meters.Allowance.Spend(7) // The link is never quiet.
			writes++
			if writes > kill {
				origin.mu.Lock()
				origin.deafTo, _ = r.meters.Spending.State()
				origin.mu.Unlock()
				return nil
			}
			return write(filepath.Join(left, filepath.Base(path)), b, mode)
		})
		for range 2 {
			r.meters.Allowance.Spend(1000)
			r.followAllowance()
			_ = r.meters.Spending.SendClaims(r.links, false) // It fails after the kill.
		}
		r.halt()
		origin.mu.Lock()
		origin.deafTo = 0
		origin.mu.Unlock()
		r = w.rider(withSpool(left)).goTo(ap)
		require.NoError(t, r.meters.Spending.SendClaims(r.links, false))
		r.halt()
		require.Equal(t, w.unrun(left).meters.Allowance.SpentNow(), origin.bytes.Total(), "killed after %d writes", kill)
	}
}

func TestCellularThatTheDiskRefusesIsStillClaimed(t *testing.T) {
	w := newWorld(t)
	for _, file := range []string{meter.SpentSuffix, meter.CellularFile} {
		origin, ap := w.teller()
		r := w.rider(withSpool(t.TempDir())).goTo(ap)
		r.failWrites(file)
		for range 2 {
			r.meters.Allowance.Spend(1000)
			require.NoError(t, r.meters.Spending.SendClaims(r.links, false))
		}
		r.halt()
		require.EqualValues(t, 2000, origin.bytes.Total(), file)
	}
}
