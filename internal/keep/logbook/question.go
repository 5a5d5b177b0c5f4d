package logbook

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// Errors of questions.
var (
	ErrTooMany = errors.New("the answer would have too many rows: ask for a shorter period, or for one name")
	ErrOff     = errors.New("the origin keeps no history, since its --history-days is 0")
)

const (
	// mostReaders is the cores that a question may use.
	mostReaders = 4
	// mostAttempts covers a merge that takes a file away, and some damage. Each failure leaves out a file.
	mostAttempts = 8
	// LostLead is how long before a gap an incident is named as missing. A leader confirms an older one only once it is saved.
	LostLead = time.Minute
	// servedLead is how long before a gap the sites' last bytes may not have been heard of: a beat, and a leader's time to find
	// that it has been cut off.
	servedLead = 6 * time.Second
)

// A subject is what one kind of question has in common.
type subject struct {
	// Its period begins on a whole unit, and each gap early by lead.
	unit, lead time.Duration
	lacks      []string
}

var (
	ofIncidents = &subject{time.Millisecond, LostLead, []string{OfReports}}
	ofOutages   = &subject{time.Millisecond, 0, nil}
	ofGroups    = &subject{time.Hour, 0, []string{OfReports, OfSums}}
	ofSites     = &subject{time.Hour, servedLead, []string{OfReports, OfSums, OfServed}}
)

// A question is one attempt at an answer, from the files that there were at its start.
type question struct {
	folder *folder
	files  []*file
	// recorded has the times that they cover.
	recorded cover
	fleetapi.Search
	from, to int64
}

// ask gives what read finds, with what is missing. s.To must be no later than the writer's last batch.
func ask[Row any](ctx context.Context, b *Book, s fleetapi.Search, of *subject, read func(*question) ([]Row, bool, error)) (h fleetapi.History[Row], err error) {
	if b.IsOff() {
		return h, ErrOff
	}
	select {
	case b.asking <- struct{}{}:
		defer func() { <-b.asking }()
	case <-ctx.Done():
		return h, ctx.Err()
	}
	select {
	case <-b.scanned:
	case <-ctx.Done():
		return h, ctx.Err()
	}
	for range mostAttempts {
		files, covered := b.folder.chosen()
		q := &question{folder: b.folder, files: files, recorded: covered.times(), Search: s, from: s.From.UnixMilli(), to: s.To.UnixMilli()}
		if s.From.IsZero() {
			var exists bool
			if q.from, exists = b.folder.beginning(); !exists {
				q.from = q.to - b.config.Keep.Milliseconds()
			}
		}
		q.from = floorTo(min(q.from, q.to), of.unit)
		h = fleetapi.History[Row]{Period: periodOf(q.from, q.to), Missing: covered.gaps(q.from, q.to, of.lead)}
		h.Rows, h.More, err = read(q)
		if h.Rows == nil {
			h.Rows = []Row{}
		}
		if err == nil && of.lacks != nil {
			h.Missing, err = q.withLacks(ctx, h.Missing, of.lacks)
		}
		if of == ofIncidents {
			h.LeftOut = q.leftOut()
		}
		if err == nil || errors.Is(err, ErrTooMany) || ctx.Err() != nil {
			break
		}
	}
	return h, err
}

func (q *question) leftOut() (n int64) {
	for _, f := range q.files {
		if from, to := f.Cover.bounds(); from < q.to && to > q.from {
			n += f.LeftOut
		}
	}
	return n
}

func (q *question) limit() int {
	if q.Limit == 0 {
		return fleetapi.MostRows
	}
	return min(q.Limit, fleetapi.MostRows)
}

// A reading says which shards a question needs, and what to do with them.
type reading struct {
	// table gives the one to read in a file, and the only name of its key that matters, unless that is empty.
	table func(*file) (*table, string)
	// since gives the earliest time that still matters. It and visit are called side by side.
	since func() int64
	until int64
	visit func(*shardReader) error
}

func (q *question) read(ctx context.Context, r reading) error {
	group, going := errgroup.WithContext(ctx)
	group.SetLimit(min(mostReaders, runtime.GOMAXPROCS(0)))
	for _, f := range q.files {
		t, name := r.table(f)
		for i := range f.Shards {
			s := &f.Shards[i]
			hasName := name == "" || s.First <= name && name <= s.Last
			if s.Table != t.name || !hasName || s.From >= r.until || s.To < r.since() || going.Err() != nil {
				continue
			}
			group.Go(func() (refusal error) {
				err := q.folder.use(ctx, f, t, s, func(shard *shardReader) { refusal = r.visit(shard) })
				return errors.Join(err, refusal)
			})
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func matches(wanted, name string) bool { return wanted == "" || wanted == name }
