package fleet

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/journey"
)

const (
	// A trip is over when none of its contacts has been reported for tripGapSeconds.
	tripGapSeconds = 600
	// maxHeld bounds the contacts that wait in memory, a quarter of it the trips that go on, and a sixteenth the views.
	maxHeld = 1 << 23
)

// measurements are what access points have reported since the traffic was last brought up to date.
type measurements struct {
	journeys [][]contact
	crowds   []journey.Crowd
	radios   map[int32]radio
	views    []plan.View
	byTrack  map[chunk.TrackID]float64
	total    float64
	// seconds has each second in which views were reported, in order.
	seconds []viewSecond
}

// viewSecond is a second of Unix time, and the total of the views before it.
type viewSecond struct {
	at     int64
	before float64
}

func (m *measurements) count(track chunk.TrackID, at time.Time) {
	if n := len(m.seconds); n == 0 || m.seconds[n-1].at < at.Unix() {
		m.seconds = append(m.seconds, viewSecond{at: at.Unix(), before: m.total})
	}
	m.byTrack[track]++
	m.total++
}

// exposure counts the views of all titles since this version could first be watched. Nobody passed it over before then.
func (m *measurements) exposure(title originapi.Title) float64 {
	since := max(title.Published.Unix(), title.From.Unix())
	first := sort.Search(len(m.seconds), func(i int) bool { return m.seconds[i].at >= since })
	if first == len(m.seconds) {
		return 0
	}
	return m.total - m.seconds[first].before
}

// learner joins reported contacts into journeys, and counts views. A trip's number goes no further
// than its memory.
type learner struct {
	// disguise turns a trip's number into the one that this term's notes have.
	disguise maphash.Seed

	// harvesting guards tails, which has the last contact of each trip that went on at the last harvest. Take it before mu.
	harvesting sync.Mutex
	tails      map[uint64]tripContact

	// Every summary waits for mu.
	mu       sync.Mutex
	trips    map[uint64][]tripContact
	held     int
	measured measurements
	since    float64
	// unnoted is what has come since the last note or save.
	unnoted telemetry
}

func newLearner() *learner {
	return &learner{
		disguise: maphash.MakeSeed(), tails: map[uint64]tripContact{}, trips: map[uint64][]tripContact{},
		measured: measurements{byTrack: map[chunk.TrackID]float64{}}, since: now(),
	}
}

func (l *learner) observe(news *telemetry, c *catalogue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, contact := range news.Contacts {
		// A trip that has begun is followed further, so that journeys stay whole as memory fills.
		if trip := l.trips[contact.Trip]; l.held < maxHeld/2 || trip != nil && l.held < maxHeld {
			l.trips[contact.Trip] = append(trip, contact)
			l.held++
			l.unnoted.Contacts = append(l.unnoted.Contacts, contact)
		}
	}
	m := &l.measured
	m.hearRadios(news.Loads)
	for _, view := range news.Views {
		ref, live := c.tracks[view.Track]
		if !live {
			continue
		}
		track := ref.title.Tracks[ref.position]
		if view.First < 0 || view.First >= track.Count || view.Chunks <= 0 {
			continue
		}
		from, end := track.Start(view.First), view.First+min(view.Chunks, track.Count-view.First)
		played := plan.View{From: float32(from), Played: float32(track.Start(end) - from), Length: float32(track.Start(track.Count)), Stock: float32(view.Stock)}
		m.views = sample(m.views, played, len(m.views) < maxHeld/16)
		m.count(view.Track, time.Now())
		l.unnoted.Views = append(l.unnoted.Views, view)
	}
}

// harvest takes what has been measured, and gives the seconds that it covers. A trip that goes on
// is cut at the given time of the wall clock, and continues as another journey from its last contact.
func (l *learner) harvest(at float64, aps int) (*measurements, float64) {
	l.mu.Lock()
	m, trips, seconds := l.measured, l.trips, now()-l.since
	l.measured, l.since, l.trips = measurements{byTrack: map[chunk.TrackID]float64{}}, now(), map[uint64][]tripContact{}
	l.held = 0
	l.mu.Unlock()
	l.joinTails(trips, at)
	census := make(journey.Census, aps)
	for _, contacts := range trips {
		if len(contacts) < 2 {
			continue
		}
		trip := journeyOf(contacts)
		m.journeys = append(m.journeys, trip)
		for i, c := range trip {
			census.Count(c.AP, contacts[i].Enter, contacts[i].Enter+float64(c.Leave-c.Enter))
		}
	}
	m.crowds = census.Crowds()
	return &m, seconds
}

// joinTails adds to each trip the contact at which it was last cut, and keeps the last contacts of those that go on.
func (l *learner) joinTails(trips map[uint64][]tripContact, at float64) {
	l.harvesting.Lock()
	defer l.harvesting.Unlock()
	for trip, contacts := range trips {
		tail, goesOn := l.tails[trip]
		if goesOn {
			contacts = append(contacts, tail)
			trips[trip] = contacts
		}
		if goesOn || len(l.tails) < maxHeld/4 {
			l.tails[trip] = slices.MaxFunc(contacts, byEntry)
		}
	}
	maps.DeleteFunc(l.tails, func(_ uint64, last tripContact) bool { return at-last.Leave >= tripGapSeconds })
}

func byEntry(a, b tripContact) int { return cmp.Compare(a.Enter, b.Enter) }

// journeyOf puts contacts in order. Each access point guesses when a tablet left, so they may overlap.
func journeyOf(contacts []tripContact) []contact {
	slices.SortFunc(contacts, byEntry)
	trip, start := make([]contact, len(contacts)), contacts[0].Enter
	for i, c := range contacts {
		if i+1 < len(contacts) {
			c.Leave = min(c.Leave, contacts[i+1].Enter)
		}
		trip[i] = contact{AP: c.AP, Enter: float32(c.Enter - start), Leave: float32(c.Leave - start)}
	}
	return trip
}
