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
//
// One reading goes to the meter's file, then to the cap's, and only then into a claim. If a kill falls between the
// two files, the next start makes the second write. So the origin and both files come to have the same bytes.
type spending struct {
	tablet *Tablet
	// earlier has the meters of earlier runs, by their files. Only keepClaiming uses it.
	earlier map[string]*viewing.Meter
	// begun has the last write of the cap's file that each of those runs began.
	begun []countWrite
	// saving is held for a save. Take it before the tablet's lock, which guards the rest.
	saving sync.Mutex
	// meter has what the spool has taken or refused, and fresh what it has not been offered.
	meter viewing.Meter
	fresh viewing.Bytes
	// unsaved counts the bytes that the meter's file lacks.
	unsaved int64
}

// A countWrite takes the cap's file from one count to another.
type countWrite struct {
	Before viewing.Bytes `cbor:"4,keyasint,omitempty"`
	After  viewing.Bytes `cbor:"5,keyasint,omitempty"`
}

// savedSpending has the keys of viewing.Meter, and those of the write that follows its own.
type savedSpending struct {
	viewing.Meter
	countWrite
}

// recall leaves a file that it can't read, for the next start.
func (s *spending) recall(t *Tablet) {
	s.tablet, s.meter, s.earlier = t, viewing.NewMeter(rand.Uint64()), map[string]*viewing.Meter{}
	for _, name := range t.spool.listTwins(spentSuffix) {
		saved, err := loadTwins[savedSpending](&t.spool, name)
		if err != nil {
			slog.Warn("a count of cellular that the origin had not yet saved can't be read", "error", err)
			continue
		}
		s.earlier[name] = &saved.Meter
		s.begun = append(s.begun, saved.countWrite)
	}
}

// caughtUp gives what the cap's file would have, had no kill come between a meter's write and its own.
func (s *spending) caughtUp(filed viewing.Bytes) viewing.Bytes {
	count := filed
	for _, write := range s.begun {
		if maps.Equal(write.Before, filed) && write.After.Total() > count.Total() {
			count = write.After
		}
	}
	return count
}

// add needs the tablet's lock.
func (s *spending) add(fresh viewing.Bytes) {
	s.fresh = s.fresh.Plus(fresh)
	s.unsaved += fresh.Total()
}

func addBytes(meter *viewing.Meter, bytes viewing.Bytes) {
	for _, month := range slices.Sorted(maps.Keys(bytes)) {
		meter.Add(viewing.Entry{Month: month, Bytes: bytes[month]})
	}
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
		switch {
		case isDue, unsaved >= settleBytes && !t.allowance.isBookedAhead(), t.allowance.hasFailed():
			s.save()
		case unsaved >= settleBytes:
			s.saveThen(func(viewing.Bytes) {}) // The cap's file has more already.
		}
	}
}

// save puts one reading in the meter's file and in the cap's.
func (s *spending) save() { s.saveThen(s.tablet.allowance.settle) }

// saveThen saves the meter, and passes on the count that goes with it. Bytes that the disk refuses may be claimed all
// the same, since the origin is then the only place for them.
func (s *spending) saveThen(settle func(reading viewing.Bytes)) {
	t := s.tablet
	s.saving.Lock()
	defer s.saving.Unlock()
	t.mu.Lock()
	t.countCellular()
	file := savedSpending{*s.meter.Clone(), t.allowance.nextWrite()}
	fresh, unsaved := s.fresh, s.unsaved
	s.fresh = nil
	t.mu.Unlock()
	addBytes(&file.Meter, fresh)
	var err error
	if unsaved > 0 {
		err = t.spool.keepTwins(meterFile(&file.Meter, spentSuffix), file)
	}
	settle(file.After)
	t.mu.Lock()
	defer t.mu.Unlock()
	addBytes(&s.meter, fresh)
	if err != nil {
		slog.Debug("can't save the count of cellular", "error", err)
		return
	}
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
		fresh, unsettled := s.fresh.Total()+s.meter.OpenBytes(), s.fresh.Total()+s.meter.UnsettledBytes()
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

// sendClaims saves first, so that a claim is up to date, and the cap's file has what earlier meters' files had for it.
func (s *spending) sendClaims(by courier) error {
	s.save()
	_, err := by.claimEarlier(s.earlier, func() error { return nil })
	return errors.Join(err, by.claim(&s.meter))
}
