package fleetload

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
)

const (
	// guideEvery and startViewEvery are the mean times between one tablet's guides, and between its views,
	// at the reference city's peak.
	guideEvery, startViewEvery = 20 * time.Second, 1500 * time.Second
	// keptWays of a guide's guessed ways are still possible at the next access point.
	keptWays = 4
	// startWithin is how long a start may take before it counts as failed, and startRetry is a tablet's
	// pause between two tries.
	startWithin, startRetry = 10 * time.Second, 200 * time.Millisecond
	// lookEvery is how often an access point without tablets looks for some.
	lookEvery = 2 * time.Second
	// filmsAsked is enough titles for the guides to miss the processor's caches.
	filmsAsked = 256
)

// tablets stands in for the tablets at all of a crowd's access points. They ask at random times, whether
// or not their last question has been answered.
type tablets struct {
	// each is the number of tablets at an access point.
	each   atomic.Int64
	titles []string
	films  []guide.Ask

	guides, starts outcomes
}

// Seat has so many tablets at each access point ask for guides and begin views. It may be called at any
// time after LearnTitles.
func (c *Crowd) Seat(each int) { c.tablets.each.Store(int64(each)) }

// LearnTitles finds the titles that tablets will play. Call it before Run.
func (c *Crowd) LearnTitles(ctx context.Context, operator *originapi.Client) error {
	entries, err := operator.Titles(ctx)
	if err != nil {
		return err
	}
	t := &c.tablets
	rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	for _, entry := range entries {
		if entry.State != originapi.Live {
			continue
		}
		t.titles = append(t.titles, entry.Name)
		if len(t.films) == filmsAsked {
			continue
		}
		manifest, err := operator.Manifest(ctx, entry.Manifest)
		if err != nil {
			return err
		}
		t.films = append(t.films, questionOf(manifest))
	}
	if len(t.titles) == 0 {
		return errors.New("tablets need titles: run `roadside agents publish` first")
	}
	return nil
}

func questionOf(m *title.Manifest) guide.Ask {
	ask := guide.Ask{Count: int32(len(m.Tracks[0].Chunks)), Before: flow.None, From: flow.None}
	for _, track := range m.Tracks[:min(len(m.Tracks), guide.MaxTracks)] {
		ask.Tracks = append(ask.Tracks, track.ID)
	}
	return ask
}

// run has the tablets at one access point ask, until ctx ends.
func (t *tablets) run(ctx context.Context, s *station) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for {
		each, gap := t.each.Load(), lookEvery
		if each > 0 {
			gap = time.Duration(rand.ExpFloat64() * float64(guideEvery) / float64(each))
		}
		if !pause.For(ctx, gap) {
			return
		}
		if each == 0 {
			continue
		}
		starting := rand.N(startViewEvery) < guideEvery
		asking.Go(func() { t.guides.time(func() error { return t.askGuide(ctx, s, each, starting) }) })
		if starting {
			asking.Go(func() { t.starts.time(func() error { return t.start(ctx, s) }) })
		}
	}
}

// askGuide asks as a tablet whose route is not known, which costs the origin most. One that is starting a view
// keeps no ways. Nor does any of those present when the placement changes, until it has had an answer.
func (t *tablets) askGuide(ctx context.Context, s *station, present int64, starting bool) error {
	ask := t.films[rand.IntN(len(t.films))]
	ask.AP, ask.Seed = s.index, rand.Uint64()
	s.mu.Lock()
	renewing := rand.Int64N(present) < s.unrenewed
	if !starting && !renewing {
		ask.Kept, ask.Number = s.ways, s.waysNumber
	}
	outdated := s.ways == nil || s.waysNumber != s.report.Serving
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, originapi.GuideWait)
	defer cancel()
	encoded, err := s.agent.Guide(ctx, &ask)
	if err == nil && renewing {
		s.mu.Lock()
		s.unrenewed--
		s.mu.Unlock()
	}
	if err != nil || !outdated { // Decoding every answer would take more processors than the origin has.
		return err
	}
	var answer guide.Answer
	err = wire.CBOR.Unmarshal(encoded, &answer)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ways == nil || answer.Number != s.waysNumber {
		s.ways, s.waysNumber = stillPossible(s.index, &answer), answer.Number
	}
	return nil
}

// stillPossible gives what a tablet that has come one hop further keeps of an answer whose ways are all new.
func stillPossible(ap int32, answer *guide.Answer) [][]int32 {
	kept := make([][]int32, len(answer.Ways))
	for i, way := range answer.Ways[:min(len(kept), keptWays)] {
		kept[i] = []int32{ap}
		for _, hop := range way.New[:max(len(way.New)-1, 0)] {
			kept[i] = append(kept[i], hop.To)
		}
	}
	return kept
}

// start begins a view of any title, at an access point that has nothing of it cached.
func (t *tablets) start(ctx context.Context, s *station) error {
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	name := t.titles[rand.IntN(len(t.titles))]
	for {
		err := s.open(ctx, name)
		if err == nil || !pause.For(ctx, startRetry) {
			return err
		}
	}
}

// open looks a title up, and fetches its manifest and the hashes of one track, as for relaying.
func (s *station) open(ctx context.Context, name string) error {
	nonce := originapi.NewNonce()
	answer, err := s.origin.Lookup(ctx, name, nonce)
	if err != nil {
		return err
	}
	current, err := originapi.OpenLookup(s.crowd.bundle, answer, name, nonce)
	if err != nil {
		return err
	}
	manifest, err := s.origin.Manifest(ctx, current.Manifest)
	if err != nil {
		return err
	}
	_, err = s.origin.Track(ctx, manifest.Tracks[0].ID)
	return err
}

// Outcomes counts the questions of one kind that have ended since the sample before.
type Outcomes struct {
	Answered int64 `json:"answered"`
	// Shed ones were refused by an overloaded origin, or dropped for its sake. Failed are all others.
	Shed   int64 `json:"shed"`
	Failed int64 `json:"failed"`
	// The times are those of the answered.
	P50Ms int64 `json:"p50_ms"`
	P99Ms int64 `json:"p99_ms"`
}

type outcomes struct {
	mu           sync.Mutex
	shed, failed int64
	millis       *hdrhistogram.Histogram
}

func newOutcomes() outcomes {
	return outcomes{millis: hdrhistogram.New(1, time.Minute.Milliseconds(), 2)}
}

func (o *outcomes) time(ask func() error) {
	began := time.Now()
	err := ask()
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case err == nil:
		_ = o.millis.RecordValue(min(time.Since(began), time.Minute).Milliseconds()) // It is in range.
	case wire.Overloaded(err):
		o.shed++
	default:
		o.failed++
	}
}

func (o *outcomes) take() Outcomes {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := Outcomes{
		Answered: o.millis.TotalCount(), Shed: o.shed, Failed: o.failed,
		P50Ms: o.millis.ValueAtPercentile(50), P99Ms: o.millis.ValueAtPercentile(99),
	}
	o.shed, o.failed = 0, 0
	o.millis.Reset()
	return taken
}
