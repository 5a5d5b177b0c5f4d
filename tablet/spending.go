package tablet

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/viewing"
)

const (
	// spentSuffix ends the file of one run's meter of cellular.
	spentSuffix = ".spent"
	// The spool has what was spent after settleEvery, or within a second once that is settleBytes. A kill loses the rest.
	settleEvery, settleBytes = 10 * time.Second, 1 << 20
	// A claim over cellular is itself some kilobytes to claim. So fewer than leastDialled wait for an access point,
	// the next start, or dialEvery.
	leastDialled, dialEvery = 100_000, time.Hour
)

// spending has the origin count the tablet's cellular, by the same meters and claims as its viewing time. They have
// files of their own, so that no chunk waits for a write of them.
type spending struct {
	tablet *Tablet
	// earlier has the meters of earlier runs, by their files. Only keepClaiming uses it.
	earlier map[string]*viewing.Meter
	// The tablet's lock guards the meter, and the bytes of it that the spool lacks.
	meter   viewing.Meter
	unsaved int64
}

// recall leaves a file that it can't read, for the next start.
func (s *spending) recall(t *Tablet) {
	s.tablet, s.meter, s.earlier = t, viewing.NewMeter(rand.Uint64()), map[string]*viewing.Meter{}
	for _, name := range t.spool.listTwins(spentSuffix) {
		meter, err := loadTwins[viewing.Meter](&t.spool, name)
		if err != nil {
			slog.Warn("a count of cellular that the origin had not yet saved can't be read", "error", err)
			continue
		}
		s.earlier[name] = &meter
	}
}

// add needs the tablet's lock.
func (s *spending) add(fresh viewing.Bytes) {
	for _, month := range slices.Sorted(maps.Keys(fresh)) {
		s.meter.Add(viewing.Entry{Month: month, Bytes: fresh[month]})
	}
	s.unsaved += fresh.Total()
}

// keepSaving saves the meter and the cap's count, until the tablet stops.
func (s *spending) keepSaving() {
	t := s.tablet
	var settled time.Time
	for pause.For(t.life, pause.OnGrid(time.Second, time.Second)) {
		t.mu.Lock()
		t.countCellular()
		unsaved := s.unsaved
		t.mu.Unlock()
		isDue := time.Since(settled) >= settleEvery
		if isDue && unsaved > 0 {
			settled = time.Now()
		}
		var saves sync.WaitGroup // Begun together, the two files have the same bytes.
		if isDue || unsaved >= settleBytes {
			saves.Go(s.save)
		}
		if isDue || unsaved >= settleBytes && !t.allowance.isBookedAhead() || t.allowance.hasFailed() {
			t.allowance.settle()
		}
		saves.Wait()
	}
}

// save puts the meter in the spool, if it has counted since the last time. Calls must not overlap.
func (s *spending) save() {
	t := s.tablet
	t.mu.Lock()
	t.countCellular()
	meter, unsaved := s.meter.Clone(), s.unsaved
	t.mu.Unlock()
	if unsaved == 0 {
		return
	}
	err := t.spool.keepTwins(meterFile(meter, spentSuffix), meter)
	if err != nil {
		slog.Debug("can't save the count of cellular", "error", err)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	s.unsaved -= unsaved
}

// keepClaiming sends the meters' claims, until the tablet stops.
func (s *spending) keepClaiming() {
	t := s.tablet
	var due, notBefore time.Time
	delivered := time.Now()
	for pause.For(t.life, pause.Chore(claimStep)) {
		t.mu.Lock()
		month := t.countCellular()
		fresh, unsettled := s.meter.OpenBytes(), s.meter.UnsettledBytes()
		t.mu.Unlock()
		isPressing := fresh >= leastDialled && viewing.IsPressing(fresh, month)
		isDue := (unsettled > 0 || len(s.earlier) > 0) && !time.Now().Before(due)
		if !isPressing && !isDue || time.Now().Before(notBefore) {
			continue
		}
		mayDial := unsettled >= leastDialled || len(s.earlier) > 0 || time.Since(delivered) >= dialEvery
		by := courier{tablet: t, mayDial: mayDial}
		if !by.hasWay() {
			continue
		}
		err := s.sendClaims(by)
		notBefore = time.Now().Add(claimRetry)
		due = notBefore
		if err == nil {
			delivered, due = time.Now(), time.Now().Add(claimEvery)
		}
	}
}

func (s *spending) sendClaims(by courier) error {
	_, err := by.claimEarlier(s.earlier, func() error { return nil })
	return errors.Join(err, by.claim(&s.meter))
}
