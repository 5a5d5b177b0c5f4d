package meter

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// SpentSuffix ends the file of one run's meter of cellular.
	SpentSuffix = ".spent"
	// The spool has what was spent after settleEvery, or within a second once that is settleBytes. A kill loses the rest.
	settleEvery, settleBytes = 10 * time.Second, 1 << 20
	// A claim over cellular is itself some kilobytes to claim. So fewer than leastDialled wait for an access point,
	// the next start, or dialEvery.
	leastDialled, dialEvery = 100_000, time.Hour
)

// Spending has the origin count the tablet's cellular, by the same meters and claims as its viewing time. They have
// files of their own, so that no chunk waits for a write of them.
//
// One reading goes to the meter's file, then to the cap's, and only then into a claim. If a kill falls between the
// two files, the next start makes the second write. So the origin and both files come to have the same bytes.
type Spending struct {
	spool     *spool.Store
	allowance *Allowance
	reporter  *Reporter
	// earlier has the meters of earlier runs, by their files. Only keepClaiming uses it.
	earlier map[string]*viewing.Meter
	// begun has the last write of the cap's file that each of those runs began.
	begun []countWrite
	// saving is held for a save. It comes before mu, which guards the rest.
	saving, mu sync.Mutex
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
func (s *Spending) recall() {
	s.meter, s.earlier = viewing.NewMeter(rand.Uint64()), map[string]*viewing.Meter{}
	for _, name := range s.spool.ListTwins(SpentSuffix) {
		saved, err := spool.LoadTwins[savedSpending](s.spool, name)
		if err != nil {
			slog.Warn("a count of cellular that the origin had not yet saved can't be read", "error", err)
			continue
		}
		s.earlier[name] = &saved.Meter
		s.begun = append(s.begun, saved.countWrite)
	}
}

// caughtUp gives what the cap's file would have, had no kill come between a meter's write and its own.
func (s *Spending) caughtUp(filed viewing.Bytes) viewing.Bytes {
	count := filed
	for _, write := range s.begun {
		if maps.Equal(write.Before, filed) && write.After.Total() > count.Total() {
			count = write.After
		}
	}
	return count
}

// CountCellular brings the reporter and the meter up to date, and gives the month's bytes.
func (s *Spending) CountCellular() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.readAllowance()
}

// readAllowance is the same for a caller that holds the lock.
func (s *Spending) readAllowance() int64 {
	month, fresh := s.allowance.Read()
	s.reporter.Count(experience.CellularBytes, float64(fresh.Total()))
	s.fresh = s.fresh.Plus(fresh)
	s.unsaved += fresh.Total()
	return month
}

func addBytes(meter *viewing.Meter, bytes viewing.Bytes) {
	for _, month := range slices.Sorted(maps.Keys(bytes)) {
		meter.Add(viewing.Entry{Month: month, Bytes: bytes[month]})
	}
}

// keepSaving saves the meter and the cap's count, until the tablet stops.
func (s *Spending) keepSaving(ctx context.Context) {
	var settled time.Time
	for pause.For(ctx, pause.OnGrid(time.Second, time.Second)) {
		s.mu.Lock()
		s.readAllowance()
		unsaved := s.unsaved
		s.mu.Unlock()
		isDue := time.Since(settled) >= settleEvery
		if isDue && unsaved > 0 {
			settled = time.Now()
		}
		switch {
		case isDue, unsaved >= settleBytes && !s.allowance.isBookedAhead(), s.allowance.hasFailed():
			s.save()
		case unsaved >= settleBytes:
			s.saveThen(func(viewing.Bytes) {}) // The cap's file has more already.
		}
	}
}

// save puts one reading in the meter's file and in the cap's.
func (s *Spending) save() { s.saveThen(s.allowance.settle) }

// saveThen saves the meter, and passes on the count that goes with it. Bytes that the disk refuses may be claimed all
// the same, since the origin is then the only place for them.
func (s *Spending) saveThen(settle func(reading viewing.Bytes)) {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	s.readAllowance()
	file := savedSpending{*s.meter.Clone(), s.allowance.nextWrite()}
	fresh, unsaved := s.fresh, s.unsaved
	s.fresh = nil
	s.mu.Unlock()
	addBytes(&file.Meter, fresh)
	var err error
	if unsaved > 0 {
		err = s.spool.KeepTwins(FileOf(&file.Meter, SpentSuffix), file)
	}
	settle(file.After)
	s.mu.Lock()
	defer s.mu.Unlock()
	addBytes(&s.meter, fresh)
	if err != nil {
		slog.Debug("can't save the count of cellular", "error", err)
		return
	}
	s.unsaved -= unsaved
}

// keepClaiming sends the meters' claims, until the tablet stops.
func (s *Spending) keepClaiming(ctx context.Context, way Uplink) {
	var due, notBefore time.Time
	delivered := time.Now()
	for pause.For(ctx, pause.Chore(claimStep)) {
		s.mu.Lock()
		month := s.readAllowance()
		fresh, unsettled := s.fresh.Total()+s.meter.OpenBytes(), s.fresh.Total()+s.meter.UnsettledBytes()
		s.mu.Unlock()
		isPressing := fresh >= leastDialled && viewing.IsPressing(fresh, month)
		isDue := (unsettled > 0 || len(s.earlier) > 0) && !time.Now().Before(due)
		if !isPressing && !isDue || time.Now().Before(notBefore) {
			continue
		}
		mayDial := unsettled >= leastDialled || len(s.earlier) > 0 || time.Since(delivered) >= dialEvery
		if !way.CanClaim(mayDial) {
			continue
		}
		err := s.SendClaims(way, mayDial)
		notBefore = time.Now().Add(claimRetry)
		due = notBefore
		if err == nil {
			delivered, due = time.Now(), time.Now().Add(claimEvery)
		}
	}
}

// SendClaims saves first, so that a claim is up to date, and the cap's file has what earlier meters' files had for it.
func (s *Spending) SendClaims(way Uplink, mayDial bool) error {
	by := claimSender{way, s.spool, &s.mu, mayDial}
	s.save()
	_, err := by.claimEarlier(s.earlier, func() error { return nil })
	return errors.Join(err, by.claim(&s.meter))
}
