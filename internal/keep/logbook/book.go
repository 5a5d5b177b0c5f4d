// Package logbook keeps the operator's history: incidents, outages, and hourly sums by site, line and vehicle.
//
// The leader writes a small file of Parquet tables every few seconds, and merges them into hours and days. Files never
// change, and each voter copies those of the others. Each says whose records it has, and of what times, so that nothing is
// read twice, and what no file has is known to be missing. There is no agreement to reach, and nothing else waits for any of it.
package logbook

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// upkeepEvery is also about how long a new file is on one disk alone.
	upkeepEvery = 5 * time.Second
	// mergeAfter lets the last files of a window arrive.
	mergeAfter = 30 * time.Second
	// mostWaiting batches are kept in memory for a disk that fails. That is some minutes, and a tenth of a gigabyte in a city.
	mostWaiting = 10
	// lastWait is how long a node that stops waits for its last batch.
	lastWait = 2 * time.Second
	// A sound file is read whole every checkEvery, and one that was not is tried again after retryAfter.
	checkEvery, retryAfter = 24 * time.Hour, time.Minute
)

// Config describes one node's book.
type Config struct {
	Dir string
	// Keep is how long files are kept. With 0 all are deleted.
	Keep time.Duration
	Now  func() time.Time
	// Name is the node's, and Peers are the other voters.
	Name  string
	Peers []Peer
	// Leads reports whether this node is the one to merge.
	Leads func() bool
	Log   *slog.Logger
}

// A Book is one node's copy of the history.
type Book struct {
	config Config
	folder *folder
	// scanned is closed after the first look at the disk, and gathered after the first at the peers.
	scanned, gathered chan struct{}
	// asking lets one question run at a time.
	asking chan struct{}
	due    chan struct{}

	mu      sync.Mutex
	waiting []*pending
	// failures has the last outcome of each job, and theirs each peer's problem.
	failures map[string]error
	theirs   map[string]string
	// copied is what the peers had when they were last asked.
	copied cover
}

// A pending is a batch that has yet to be written.
type pending struct {
	*Batch
	// tried is closed after the first attempt.
	tried   chan struct{}
	wasOnce sync.Once
}

func (p *pending) endWait() { p.wasOnce.Do(func() { close(p.tried) }) }

// New touches no disk.
func New(config Config) *Book {
	return &Book{
		config: config, folder: newFolder(config.Dir), scanned: make(chan struct{}), gathered: make(chan struct{}),
		asking: make(chan struct{}, 1), due: make(chan struct{}, 1), failures: map[string]error{}, theirs: map[string]string{},
	}
}

// IsOff reports that nothing is kept.
func (b *Book) IsOff() bool { return b.config.Keep == 0 }

// Gathered is closed once the book has first looked for files, here and at its peers.
func (b *Book) Gathered() <-chan struct{} { return b.gathered }

// Add takes a batch that has ended, and never waits. The channel is closed once that has been written, or has failed to be.
func (b *Book) Add(batch *Batch) <-chan struct{} {
	p := &pending{Batch: batch, tried: make(chan struct{})}
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == mostWaiting {
		b.waiting[0].endWait()
		b.waiting = slices.Delete(b.waiting, 0, 1)
	}
	b.waiting = append(b.waiting, p)
	select {
	case b.due <- struct{}{}:
	default:
	}
	return p.tried
}

// Has says whether a batch is on this node's disk, and on another's. For a node without peers, the two are the same.
func (b *Book) Has(batch Span) (isHere, isCopied bool) {
	wanted := cover{batch.span}
	isHere = slices.ContainsFunc(entriesOf(b.folder.all()), func(e Entry) bool { return e.Cover.shared(wanted) == wanted.length() })
	b.mu.Lock()
	defer b.mu.Unlock()
	return isHere, isHere && len(b.config.Peers) == 0 || b.copied.shared(wanted) == wanted.length()
}

// Run writes, copies and tidies until ctx ends. It then tries briefly to write what has been added, and to hand the peers what they lack.
func (b *Book) Run(ctx context.Context) {
	var upkeep sync.WaitGroup
	defer upkeep.Wait()
	upkeep.Go(func() {
		b.note(ctx, "read its folder", b.folder.scan(ctx))
		close(b.scanned)
		b.gather(ctx)
		close(b.gathered)
		for pause.For(ctx, upkeepEvery) {
			b.keepUp(ctx)
		}
	})
	writing, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	context.AfterFunc(ctx, func() {
		pause.For(writing, lastWait)
		giveUp()
	})
	for ctx.Err() == nil {
		select {
		case <-b.due:
		case <-ctx.Done():
		}
		b.writeWaiting(writing)
	}
	b.writeWaiting(writing)
	b.handOver(context.WithoutCancel(ctx))
}

func (b *Book) writeWaiting(ctx context.Context) {
	b.mu.Lock()
	waiting := slices.Clone(b.waiting)
	b.mu.Unlock()
	var err error
	for _, p := range waiting {
		if err == nil {
			err = b.write(ctx, p)
		}
		p.endWait()
	}
}

func (b *Book) write(ctx context.Context, p *pending) error {
	name, data, err := p.encode()
	if err == nil {
		err = b.folder.put(ctx, name, data)
	}
	b.note(ctx, writeJob, err)
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.waiting = slices.DeleteFunc(b.waiting, func(other *pending) bool { return other == p })
	}
	return err
}

// writeJob stands for all writes, since any that succeeds shows that the disk takes them again.
const writeJob = "write"

func (b *Book) keepUp(ctx context.Context) {
	b.note(ctx, "read its folder", b.folder.scan(ctx))
	hasAll := b.gather(ctx)
	var err error
	if hasAll && b.config.Leads() { // A merge of some files that another node has merged with others would be left unread.
		files, _ := b.folder.chosen()
		if due := dueForMerge(files, b.config.Now().UnixMilli()); len(due) > 0 {
			err = b.folder.merge(ctx, due)
		}
	}
	b.note(ctx, "merge", err)
	b.note(ctx, "delete", b.prune(ctx))
	b.checkOne(ctx)
}

// expiry gives the test of whether a file is too old, by its name.
func (b *Book) expiry(covered cover) (isExpired func(name string) bool) {
	now := b.config.Now().UnixMilli()
	from, until := covered.expiry(now, b.config.Keep), int64(math.MaxInt64)
	// What is dated far ahead came from a wrong clock, unless this one is behind. Once the whole time to keep has been recorded
	// by this one, it goes either way.
	if began, _ := covered.bounds(); began <= from {
		until = now + b.config.Keep.Milliseconds()
	}
	return func(name string) bool { return b.IsOff() || endOf(name) <= from || endOf(name) > until }
}

// prune deletes the files that are too old, and those of which a fuller one, that is sound, has all.
func (b *Book) prune(ctx context.Context) error {
	chosen, covered := b.folder.chosen()
	isExpired, isSound := b.expiry(covered), map[*file]bool{}
	isReplaced := func(had cover) bool {
		return had != nil && covered.shared(had) == had.length() && !slices.ContainsFunc(chosen, func(f *file) bool {
			if _, isRead := isSound[f]; !isRead && f.Cover.shared(had) > 0 {
				_, err := b.folder.read(ctx, f)
				isSound[f] = err == nil
			}
			return f.Cover.shared(had) > 0 && !isSound[f]
		})
	}
	for _, f := range b.folder.all() {
		had := f.had
		if f.manifest != nil {
			had = f.Cover
		}
		isChosen := slices.ContainsFunc(chosen, func(other *file) bool { return other.name == f.name })
		if isExpired(f.name) || !isChosen && isReplaced(had) {
			if err := b.folder.remove(ctx, f.name); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkOne reads the file that is most overdue, so that damage is mended while there is another copy.
func (b *Book) checkOne(ctx context.Context) {
	due := func(f *file) time.Time {
		if f.manifest == nil {
			return f.checked.Add(retryAfter)
		}
		return f.checked.Add(checkEvery)
	}
	if files := b.folder.all(); len(files) > 0 {
		f := slices.MinFunc(files, func(a, b *file) int { return due(a).Compare(due(b)) })
		if time.Now().After(due(f)) {
			_, _ = b.folder.read(ctx, f) // It notes what it finds.
		}
	}
}

// note takes a job's outcome, and logs a failure that is news.
func (b *Book) note(ctx context.Context, job string, err error) {
	if ctx.Err() != nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil && b.failures[job] == nil {
		b.config.Log.Warn("the history can't be kept", "job", job, "error", err)
	}
	b.failures[job] = err
}

// OwnProblem says what keeps this node from keeping the history, if anything.
func (b *Book) OwnProblem() string {
	var unreadable []string
	for _, f := range b.folder.all() {
		if f.manifest == nil {
			unreadable = append(unreadable, f.name)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, job := range slices.Sorted(maps.Keys(b.failures)) {
		if err := b.failures[job]; err != nil {
			return fmt.Sprintf("the history of %s can't %s: %v", b.config.Name, job, err)
		}
	}
	if len(unreadable) > 0 {
		return fmt.Sprintf("%s can't read %s of its history, such as %s", b.config.Name, english.Plural(len(unreadable), "file", ""), slices.Min(unreadable))
	}
	return ""
}

// Problem has those of the peers that answer too.
func (b *Book) Problem() string {
	problems := []string{b.OwnProblem()}
	b.mu.Lock()
	defer b.mu.Unlock()
	problems = append(problems, slices.Sorted(maps.Values(b.theirs))...)
	return strings.Join(slices.DeleteFunc(problems, func(p string) bool { return p == "" }), "; ")
}
