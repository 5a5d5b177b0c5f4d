package fleet

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sort"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/journey"
)

const (
	// A trip is over when none of its contacts has been reported for tripGapSeconds.
	tripGapSeconds = 600
	// maxHeld bounds the contacts that wait in memory, and a sixteenth of it the views.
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

	mu       sync.Mutex
	trips    map[uint64][]tripContact
	held     int
	measured measurements
	since    float64
	// unnoted is what has come since the last note or save.
	unnoted tidings

	// knowing guards the rest. Take it after term.writing and before term.mu.
	knowing sync.Mutex
	// known is nil until it is first needed, and unsaved says that its traffic is newer than the blob.
	known   *knowledge
	unsaved bool
}

// knowledge is what the blobs of the settings hold. It never changes.
type knowledge struct {
	streets   streets
	traffic   *traffic
	forecasts map[string]float64
}

func newLearner() *learner {
	return &learner{disguise: maphash.MakeSeed(), trips: map[uint64][]tripContact{}, measured: measurements{byTrack: map[chunk.TrackID]float64{}}, since: now()}
}

func (l *learner) observe(news *tidings, c *catalogue) {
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
		m.views = sample(m.views, plan.View{From: float32(from), Played: float32(track.Start(end) - from), Length: float32(track.Start(track.Count))}, len(m.views) < maxHeld/16)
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
	for trip, contacts := range trips {
		if last := slices.MaxFunc(contacts, byEntry); at-last.Leave < tripGapSeconds {
			l.trips[trip] = []tripContact{last}
		}
	}
	l.held = len(l.trips)
	l.mu.Unlock()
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

// knowledge gives all that is known, with what has been measured up to now.
func (t *term) knowledge(onOffer *catalogue) (*knowledge, error) {
	if err := t.loadOnce(onOffer); err != nil {
		return nil, err
	}
	l := t.learner
	l.knowing.Lock()
	defer l.knowing.Unlock()
	t.mu.Lock()
	aps := len(t.roster.members)
	t.mu.Unlock()
	m, seconds := l.harvest(secondsOf(time.Now()), aps)
	l.add(m, seconds, onOffer, aps)
	return l.known, nil
}

// loadOnce reads what earlier leaders knew, unless this term has.
func (t *term) loadOnce(onOffer *catalogue) error {
	l := t.learner
	l.knowing.Lock()
	defer l.knowing.Unlock()
	if l.known != nil {
		return nil
	}
	t.mu.Lock()
	settings, aps := t.settings, len(t.roster.members)
	t.mu.Unlock()
	known, err := t.loadKnowledge(settings)
	if err != nil {
		return err
	}
	noted, err := t.loadNotes(settings, onOffer, aps)
	if err != nil {
		return err
	}
	l.known = known
	l.add(noted, float64(len(settings.Notes))*t.node.Note.Seconds(), onOffer, aps)
	return nil
}

// add brings the known traffic up to date. It needs l.knowing.
func (l *learner) add(m *measurements, seconds float64, onOffer *catalogue, aps int) {
	if len(m.journeys) > 0 || m.total > 0 || len(m.radios) > 0 {
		known := *l.known
		known.traffic = known.traffic.with(m, seconds, onOffer, aps)
		l.known, l.unsaved = &known, true
	}
}

func (t *term) loadKnowledge(s settings) (*knowledge, error) {
	streets, err := getOrDoWithout[streets](t, s.Streets)
	if err != nil {
		return nil, err
	}
	traffic, err := getOrDoWithout[traffic](t, s.Traffic)
	if err != nil {
		return nil, err
	}
	forecasts, err := getOrDoWithout[map[string]float64](t, s.Forecasts)
	return &knowledge{streets, &traffic, bySpelling(forecasts)}, err
}

// revise changes what is known, and saves the traffic if it has changed, with a flow model for it.
// change may store further blobs, and name them in the settings.
func (t *term) revise(save func(settings) error, change func(*knowledge, *settings) error) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	t.mu.Lock()
	catalogue, settings, aps := t.catalogue, t.settings, len(t.roster.members)
	t.mu.Unlock()
	before, err := t.knowledge(catalogue)
	if err != nil {
		return err
	}
	known, l := *before, t.learner
	if err := change(&known, &settings); err != nil {
		return err
	}
	l.knowing.Lock()
	unsaved := l.unsaved || known.traffic != before.traffic
	l.knowing.Unlock()
	if unsaved {
		if err := t.storeTraffic(known.traffic, aps, &settings); err != nil {
			return err
		}
	}
	settings.Notes = nil
	if err := save(settings); err != nil {
		return err
	}
	l.takeUnnoted()
	l.knowing.Lock()
	defer l.knowing.Unlock()
	// A plan may have brought the traffic up to date meanwhile.
	if l.unsaved = known.traffic == before.traffic && l.known.traffic != before.traffic; l.unsaved {
		known.traffic = l.known.traffic
	}
	l.known = &known
	return nil
}

func (t *term) storeTraffic(measured *traffic, aps int, into *settings) (err error) {
	saved := savedTraffic{traffic: *measured}
	for _, m := range t.currentRoster().members {
		saved.Sites = append(saved.Sites, m.Name)
	}
	if err = putSetting(t, into, settingTraffic, saved); err != nil {
		return err
	}
	built := flow.Build(aps, measured.vehicles(aps))
	built.Audience = flow.NewAudience(plan.Audience(measured.Views))
	model, err := built.Encode()
	if err != nil {
		return err
	}
	into.Model, err = t.putBlob(model)
	return err
}

// learn saves what has been measured.
func (t *term) learn() error {
	return t.revise(t.saveSettings, func(*knowledge, *settings) error { return nil })
}
