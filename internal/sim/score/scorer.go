package score

import (
	"slices"
	"sync"

	"github.com/HdrHistogram/hdrhistogram-go"

	"velmora.example/roadside.git/internal/scenario"
)

// Verdict times are kept in microseconds, to three figures.
const longestVerdictMicros = 3600e6

// arrival counts the bytes of one chunk that came over Wi-Fi by its nominal deadline.
type arrival struct{ placed, wifi float32 }

// Scorer scores one run. Goroutines feed it through a Shard each, and through the views' Players.
// Nothing on those paths takes a lock, so one view must be fed by one goroutine at a time.
type Scorer struct {
	// Outages are the events that say which views cross a dark area. They start as the run's own.
	// A run without a power cut can be given those of one with it, to compare the same views.
	Outages []scenario.Event

	city    *scenario.City
	live    *scenario.Live
	log     *Log
	players []Player
	// onTime has a view's arrivals from its first until it is tallied.
	onTime [][]arrival
	// tallied has the views that are over. Open lists those before next that are not.
	tallied *breakdown
	open    []int
	next    int

	mu     sync.Mutex
	shards []*Shard
}

// New returns a scorer for a run that also writes every row to log, unless that is nil.
func New(city *scenario.City, live *scenario.Live, log *Log) *Scorer {
	s := &Scorer{
		Outages: live.Events, city: city, live: live, log: log,
		players: make([]Player, len(live.Views)), onTime: make([][]arrival, len(live.Views)),
	}
	for i, cut := range live.Cuts() {
		s.players[i] = newPlayer(&city.Physics, &live.Views[i])
		s.players[i].cut = cut
	}
	s.tallied = s.newBreakdown()
	return s
}

// Forget tallies the views that had ended by the given time, and lets go of their chunks' records, which
// would outgrow all else in a long run. Those views must be fed no more, and nothing may be fed meanwhile.
func (s *Scorer) Forget(until float64) {
	for ; s.next < len(s.players) && s.live.Views[s.next].Start <= until; s.next++ {
		s.open = append(s.open, s.next)
	}
	s.open = slices.DeleteFunc(s.open, func(view int) bool {
		p := &s.players[view]
		if p.End() > until {
			return false
		}
		s.tallied.views[view] = s.tallied.tallyView(view)
		s.onTime[view] = nil
		p.stalls, p.blurs = nil, nil
		return true
	})
}

// CellularBytes gives all that has crossed cellular so far. Nothing may be fed meanwhile.
func (s *Scorer) CellularBytes() (bytes int64) {
	for _, shard := range s.shards {
		bytes += shard.cellular
	}
	return bytes
}

// Player gives the player of a view. Stalls and start waits are read from it.
func (s *Scorer) Player(view int32) *Player { return &s.players[view] }

func (s *Scorer) deadline(v *scenario.View, n int32) float64 {
	return v.Start + s.city.StartupS + float64(n)*s.city.ChunkS
}

// Shard takes rows and verdict times from one goroutine at a time.
type Shard struct {
	scorer     *Scorer
	batch      batch
	bytes      [kindCount]int64
	originFill int64
	originSent int64
	// neighbours is the part of the pulled bytes that other access points sent.
	neighbours int64
	cellular   int64
	verdicts   *hdrhistogram.Histogram
}

// Shard returns a new shard. It holds up to a few MB, so keep one for each worker, not each view.
func (s *Scorer) Shard() *Shard {
	shard := &Shard{scorer: s, batch: batch{log: s.log}, verdicts: newVerdicts()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shards = append(s.shards, shard)
	return shard
}

func newVerdicts() *hdrhistogram.Histogram { return hdrhistogram.New(1, longestVerdictMicros, 3) }

// Add scores a row and writes it to the log. A transfer longer than MaxRowSeconds is written as
// several rows at an even rate, which are scored as the log has them.
func (s *Shard) Add(r Row) {
	for r.Kind != Holds && r.Kind != Carries && r.End-r.Start > MaxRowSeconds {
		part := r
		part.End = r.Start + MaxRowSeconds
		part.Bytes = int64(float64(r.Bytes) * MaxRowSeconds / (r.End - r.Start))
		s.add(&part)
		r.Start, r.Bytes = part.End, r.Bytes-part.Bytes
	}
	s.add(&r)
}

func (s *Shard) add(r *Row) {
	s.bytes[r.Kind] += r.Bytes
	if r.Kind == Fill && r.From == Origin {
		s.originFill += r.Bytes
	}
	if r.Kind == Pull && r.From != Origin {
		s.neighbours += r.Bytes
	}
	if r.fromOrigin() {
		s.originSent += r.Bytes
	}
	if r.overCellular() {
		s.cellular += r.Bytes
	}
	if r.Kind.overWiFi() && r.Rendition == 0 {
		s.scorer.credit(r)
	}
	if s.batch.log != nil {
		s.batch.add(r)
	}
}

// Verdict records the seconds from a tablet's request until it knew that the access point would
// not deliver in time.
func (s *Shard) Verdict(seconds float64) {
	// The value is clamped to the histogram's range, so recording can't fail.
	_ = s.verdicts.RecordValue(int64(min(max(seconds*1e6, 0), longestVerdictMicros)))
}

func (s *Scorer) credit(r *Row) {
	v := &s.live.Views[r.View]
	n := r.Chunk - v.First
	if r.Title != v.Title || n < 0 || n >= v.Chunks || float64(millis(r.End))/1000 > s.deadline(v, n)+1e-3 {
		return
	}
	if s.onTime[r.View] == nil {
		s.onTime[r.View] = make([]arrival, v.Chunks)
	}
	a := &s.onTime[r.View][n]
	a.wifi += float32(r.Bytes)
	if r.Kind == Placed {
		a.placed += float32(r.Bytes)
	}
}
