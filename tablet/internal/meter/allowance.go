package meter

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// CellularFile is in the spool, and has the bytes spent in each month.
	CellularFile = "cellular"
	// Under a cap, the file is kept this far ahead of what is spent, so that a power cut forgets nothing. It is
	// a write every few seconds of a download, and the most that such a cut wastes.
	bookAhead = 4 << 20
)

// Allowance counts the bytes on the cellular link, and ends its use at the cap.
type Allowance struct {
	// reads counts those that have brought bytes.
	reads atomic.Int64
	// saving is held for a write of the file, and guards save. Take it before the engine's lock.
	saving sync.Mutex
	save   func(months viewing.Bytes) error

	// mu is taken last, and never held for a write.
	mu sync.Mutex
	// limit is the lower of the tablet's own and the central one. Each is 0 for none.
	limit, own, central int64
	monthlyBytes
	// booked is what the file has, and untold what the meter has not had.
	booked, untold viewing.Bytes
	// filed is what the file was last known to have, and asRead the count at the last read.
	filed, asRead viewing.Bytes
	// unsaved is why the last write failed.
	unsaved error
	// sockets are the open connections that a kernel takes bytes in for.
	sockets map[*meteredConn]struct{}
}

// ErrCellularCap means that the month's cellular bytes are spent.
var ErrCellularCap = errors.New("the tablet has reached its monthly cap on cellular data")

func newAllowance(store *spool.Store, own int64) *Allowance {
	save := func(months viewing.Bytes) error { return store.Keep(CellularFile, months) }
	return &Allowance{own: own, limit: own, untold: viewing.Bytes{}, sockets: map[*meteredConn]struct{}{}, save: save}
}

// recall reads the file. caughtUp adds what a kill has kept from it.
func (a *Allowance) recall(store *spool.Store, caughtUp func(viewing.Bytes) viewing.Bytes) {
	err := store.AwaitLoad(CellularFile, &a.booked)
	a.months = a.booked.Plus(nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the count of cellular bytes is lost, so any cap counts as reached for this month: delete the file to start from 0", "error", err)
		a.months = lostCount()
	}
	a.filed = maps.Clone(a.months)
	a.months = caughtUp(a.months)
	a.TurnMonth(time.Now(), time.Time{})
}

// ReadCount goes up whenever bytes come.
func (a *Allowance) ReadCount() int64 { return a.reads.Load() }

// SetCentralLimit takes the cap in the central settings, which is 0 for none.
func (a *Allowance) SetCentralLimit(central int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.central = central
	a.limit = cmp.Or(min(a.own, central), a.own, central)
}

// CurrentLimit gives the cap in force, or 0 for none.
func (a *Allowance) CurrentLimit() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.limit
}

// TurnMonth takes readings of both clocks. The origin's is zero until it has been heard.
func (a *Allowance) TurnMonth(own, origins time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.turn(own, origins)
}

// Refusal says why cellular may not be used, if so.
func (a *Allowance) Refusal() error { return a.refusalUnder(a.CurrentLimit()) }

func (a *Allowance) refusalUnder(limit int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case limit == 0:
		return nil
	case a.spent() >= limit:
		return fmt.Errorf("%w (%s in %s)", ErrCellularCap, humanize.Bytes(uint64(limit)), a.month)
	case a.isLost():
		return fmt.Errorf("%w, for all it knows, since the count of %s was damaged", ErrCellularCap, a.month)
	case a.unsaved != nil:
		return fmt.Errorf("%w, for all it knows, since it can't save the count: %w", ErrCellularCap, a.unsaved)
	}
	return nil
}

// Spend counts bytes. Under a cap, it returns once the file has them. The caller doesn't hold the engine's lock.
func (a *Allowance) Spend(bytes int) {
	if a.count(bytes) {
		a.book(a.ahead)
	}
}

// spendUnread is spend for a caller that can't wait, and may hold the engine's lock.
func (a *Allowance) spendUnread(bytes int) {
	if a.count(bytes) {
		go a.book(a.ahead)
	}
}

func (a *Allowance) count(bytes int) (mustBook bool) {
	if bytes == 0 {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.add(int64(bytes))
	a.untold[a.claimed] += int64(bytes)
	return a.isUnbooked()
}

// isUnbooked reports a cap that a power cut would let the tablet pass. It needs a.mu, as the next two do.
func (a *Allowance) isUnbooked() bool { return a.limit > 0 && a.months[a.into] > a.booked[a.into] }

// ahead gives the count with some to spare, or nil if the file has enough.
func (a *Allowance) ahead() viewing.Bytes {
	if !a.isUnbooked() {
		return nil
	}
	return a.months.Plus(viewing.Bytes{a.into: min(bookAhead, max(a.limit-a.spent(), 0)/2)})
}

// exact gives a reading, or nil if the file has that. Under a cap the file may not fall behind, so it takes a new one.
func (a *Allowance) exact(reading viewing.Bytes) viewing.Bytes {
	if a.limit > 0 {
		reading = maps.Clone(a.months)
	}
	if a.unsaved == nil && maps.Equal(reading, a.booked) {
		return nil
	}
	return reading
}

// book saves the count that it is given when its turn has come, if any.
func (a *Allowance) book(count func() viewing.Bytes) {
	a.saving.Lock()
	defer a.saving.Unlock()
	a.mu.Lock()
	months := count()
	if months != nil {
		a.booked = nil // The file may come to have less than before.
	}
	a.mu.Unlock()
	if months == nil {
		return
	}
	stop := a.watchUnread()
	err := a.save(months)
	stop()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.unsaved = err
	if err == nil {
		a.booked, a.filed = months, months
	}
}

// isBookedAhead reports a file that has more than was spent.
func (a *Allowance) isBookedAhead() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.booked[a.into] > a.months[a.into]
}

// hasFailed reports that the last write has.
func (a *Allowance) hasFailed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.unsaved != nil
}

// settle saves a reading of the count, with nothing to spare.
func (a *Allowance) settle(reading viewing.Bytes) {
	a.book(func() viewing.Bytes { return a.exact(reading) })
}

// close ends the writes. The spool may then be another tablet's.
func (a *Allowance) close() {
	a.saving.Lock()
	defer a.saving.Unlock()
	a.save = func(viewing.Bytes) error { return nil }
}

// Read gives the month's bytes, and those since the last call.
func (a *Allowance) Read() (month int64, fresh viewing.Bytes) {
	a.mu.Lock()
	defer a.mu.Unlock()
	fresh, a.untold = a.untold, viewing.Bytes{}
	a.asRead = maps.Clone(a.months)
	return a.spent(), fresh
}

// nextWrite gives the write that would bring the file up to the last read.
func (a *Allowance) nextWrite() countWrite {
	a.mu.Lock()
	defer a.mu.Unlock()
	return countWrite{Before: a.filed, After: a.asRead}
}
