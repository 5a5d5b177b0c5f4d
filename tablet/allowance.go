package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
)

// ErrCellularCap means that the tablet has spent the cellular bytes that Config.CellularCap, or the central cap, gives it for the month.
var ErrCellularCap = errors.New("the tablet has reached its monthly cap on cellular data")

var errNoAccessPoint = errors.New("no access point is in range")

const (
	// cellularFile, in the spool, has the bytes spent in each month.
	cellularFile = "cellular"
	// Under a cap, the file is kept this far ahead of what is spent, so that a power cut forgets nothing. It is
	// a write every few seconds of a download, and the most that such a cut wastes.
	bookAhead = 4 << 20
	// settleEvery is how soon the file has the true figure again.
	settleEvery = 10 * time.Second
	// noMonth has the bytes that were spent before the clock was set.
	noMonth = "0000-00"
	// capPatience is the seconds for which a capped tablet waits for an access point, before it tells its player.
	capPatience = 2
)

// allowance counts the bytes on the cellular link, and ends its use at the cap. Its lock is taken last.
type allowance struct {
	save func(months map[string]int64) error
	// reads counts those that have brought bytes.
	reads atomic.Int64

	mu sync.Mutex
	// limit is the lower of the tablet's own and the central one. Each is 0 for none.
	limit, own, central int64
	months              map[string]int64
	month               string
	// booked is the month's figure in the file, and untold what the reporter has not had.
	booked, untold int64
	settled        time.Time
	// unsaved is why the last write failed.
	unsaved error
}

func (t *Tablet) recallAllowance() {
	a := &t.allowance
	a.own, a.months = t.cfg.CellularCap, map[string]int64{}
	a.setCentralLimit(a.central)
	a.save = func(months map[string]int64) error { return t.spool.save(cellularFile, months) }
	var err error
	if t.cfg.Spool != "" {
		err = t.spool.load(cellularFile, &a.months)
	}
	a.month, a.booked = noMonth, a.months[noMonth]
	a.turnMonth(time.Now())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the count of cellular bytes is lost, so any cap counts as reached for this month: delete the file to start from 0", "error", err)
		a.months[a.month] = a.limit
	}
	t.capped = a.refusal() != nil
}

func (a *allowance) setCentralLimit(central int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.central = central
	a.limit = cmp.Or(min(a.own, central), a.own, central)
}

func (a *allowance) currentLimit() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.limit
}

// turnMonth needs a.mu. Months keep their own counts, so a clock that leaps and returns gives nothing back.
// What was spent before the clock was set goes to the month that it is set to.
func (a *allowance) turnMonth(now time.Time) {
	month := viewing.MonthOf(now)
	if !viewing.IsSet(now) || month == a.month {
		return
	}
	a.month, a.booked = month, a.months[month]
	a.months[month] += a.months[noMonth]
	delete(a.months, noMonth)
}

// spent needs a.mu. Until the clock is set, it may still be the latest month that has a count.
func (a *allowance) spent() int64 {
	if a.month != noMonth {
		return a.months[a.month]
	}
	latest := slices.Max(append(slices.Collect(maps.Keys(a.months)), noMonth))
	if latest == noMonth {
		return a.months[noMonth]
	}
	return a.months[latest] + a.months[noMonth]
}

// refusal says why cellular may not be used, if so.
func (a *allowance) refusal() error { return a.refusalUnder(a.currentLimit()) }

func (a *allowance) refusalUnder(limit int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case limit == 0:
		return nil
	case a.spent() >= limit:
		return fmt.Errorf("%w (%s in %s)", ErrCellularCap, humanize.Bytes(uint64(limit)), a.month)
	case a.unsaved != nil:
		return fmt.Errorf("%w, for all it knows, since it can't save the count: %w", ErrCellularCap, a.unsaved)
	}
	return nil
}

func (a *allowance) spend(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.months[a.month] += int64(bytes)
	a.untold += int64(bytes)
	spent := a.months[a.month]
	if a.limit > 0 && spent > a.booked {
		a.book(spent + min(bookAhead, max(a.limit-spent, 0)/2))
	}
}

// book needs a.mu.
func (a *allowance) book(bytes int64) {
	months := maps.Clone(a.months)
	months[a.month] = bytes
	a.unsaved = a.save(months)
	if a.unsaved == nil {
		a.booked = bytes
	}
}

// settle saves the true figure, if the file has had another for the given time.
func (a *allowance) settle(after time.Duration) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.turnMonth(time.Now())
	stale := a.booked != a.months[a.month] || a.unsaved != nil
	if !stale || time.Since(a.settled) < after {
		return nil
	}
	a.settled = time.Now()
	a.book(a.months[a.month])
	return a.unsaved
}

// close saves the true figure for the last time. The spool may then be another tablet's.
func (a *allowance) close() {
	_ = a.settle(0) // Under a cap, the file has no less than was spent.
	a.mu.Lock()
	defer a.mu.Unlock()
	a.save = func(map[string]int64) error { return nil }
}

// read gives the month's bytes, and those since the last call.
func (a *allowance) read() (month, fresh int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	fresh, a.untold = a.untold, 0
	return a.spent(), fresh
}

// around meters all connections that dial opens. A nil dial uses the network as it is.
func (a *allowance) around(dial wire.DialFunc) wire.DialFunc { return a.meter(dial, a.refusal) }

// underOwnCap is around for what the central cap must not stop.
func (a *allowance) underOwnCap(dial wire.DialFunc) wire.DialFunc {
	return a.meter(dial, func() error { return a.refusalUnder(a.own) })
}

func (a *allowance) meter(dial wire.DialFunc, refusal func() error) wire.DialFunc {
	if dial == nil {
		dial = (&net.Dialer{Timeout: connectWithin}).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		err := refusal()
		if err != nil {
			return nil, err
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meteredConn{conn, a, refusal}, nil
	}
}

type meteredConn struct {
	net.Conn
	allowance *allowance
	refusal   func() error
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.meter(c.Conn.Read, b)
	c.allowance.reads.Add(int64(min(n, 1)))
	return n, err
}

func (c meteredConn) Write(b []byte) (int, error) { return c.meter(c.Conn.Write, b) }

func (c meteredConn) meter(move func([]byte) (int, error), b []byte) (int, error) {
	err := c.refusal()
	if err != nil {
		return 0, err
	}
	n, err := move(b)
	c.allowance.spend(n)
	return n, err
}

// hasCellular needs the tablet's lock.
func (t *Tablet) hasCellular() bool { return t.origin != nil && !t.capped }

// followAllowance has the streams plan without cellular once the cap is reached, and with it in a new month.
func (t *Tablet) followAllowance() {
	if isFull(t.allowance.settle(settleEvery)) {
		t.spool.leaveRoom()
	}
	refusal := t.allowance.refusal()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.countCellular()
	if t.capped == (refusal != nil) {
		return
	}
	t.capped = refusal != nil
	if t.capped {
		slog.Warn("only the roadside is used from now on", "error", refusal)
	}
	for _, s := range slices.Clone(t.streams) {
		s.restart()
	}
}

// countCellular brings the reporter up to date, and gives the month's bytes. It needs the tablet's lock.
func (t *Tablet) countCellular() int64 {
	month, fresh := t.allowance.read()
	t.reporter.count(experience.CellularBytes, float64(fresh))
	return month
}

// stranded gives an error while the cap is reached and no access point is in range. It needs the tablet's lock.
func (t *Tablet) stranded() error {
	if !t.capped || t.radio != nil {
		return nil
	}
	refusal := t.allowance.refusal()
	if refusal == nil {
		return nil
	}
	return fmt.Errorf("%w, and %w", refusal, errNoAccessPoint)
}

// unlessStranded gives a context that ends, with the cause, if the tablet is stranded after capPatience.
func (t *Tablet) unlessStranded(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for t.allowance.currentLimit() > 0 && pause.For(ctx, capPatience*time.Second) {
			t.mu.Lock()
			err := t.stranded()
			t.mu.Unlock()
			if err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
