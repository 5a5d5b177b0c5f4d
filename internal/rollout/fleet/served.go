package fleet

import (
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/model/duty"
)

const (
	unknownUptime = -1
	// overdueSeconds is within the time for which the book names all sites' bytes as missing before a gap.
	overdueSeconds = 2 * duty.HeartbeatSeconds
	// mostRuns covers the counters of a site's earlier processes that may still be on their way.
	mostRuns = 3
	// mostSiteRate, in bytes a second, is more than any radio carries.
	mostSiteRate = 1.25e9
)

// A siteCounter is what one process of a site had sent to tablets, Age seconds ago and Uptime after it began.
type siteCounter struct {
	_           struct{} `cbor:",toarray"`
	AP          int32
	Run         uint64
	Sent, Hit   int64
	Age, Uptime float32
}

// A runCount is the highest that one process has told of, and the time of its latest word.
type runCount struct {
	run       uint64
	sent, hit int64
	at        float64
}

// served turns the sites' counters, which may come twice and in any order, into what each has gained.
type served struct {
	// from is when it began to listen. Earlier bytes may be in another writer's sums.
	from float64
	// runs is by site.
	runs [][]runCount
}

// A gain is bytes that have yet to be counted. Those between two times, if they differ, can't be known.
type gain struct {
	sent, hit              float64
	unknownFrom, unknownTo float64
}

// lastWord gives the time up to which a site's bytes are known.
func (s *served) lastWord(ap int32) (at float64) {
	if int(ap) < len(s.runs) {
		for _, r := range s.runs[ap] {
			at = max(at, r.at)
		}
	}
	return max(at, s.from)
}

// hear takes a counter at the time that it tells of. isNew says that the site has never run before.
func (s *served) hear(c *siteCounter, at float64, isNew bool) (g gain) {
	if at < s.from {
		return g
	}
	s.runs = append(s.runs, make([][]runCount, max(int(c.AP)+1-len(s.runs), 0))...)
	runs := s.runs[c.AP]
	i := slices.IndexFunc(runs, func(r runCount) bool { return r.run == c.Run })
	if i < 0 {
		g.unknownFrom = s.lastWord(c.AP)
		first := runCount{run: c.Run, sent: c.Sent, hit: c.Hit, at: at}
		if began := at - float64(c.Uptime); c.Uptime != unknownUptime && (began >= s.from || c.Sent == 0) {
			first = runCount{run: c.Run, at: began}
		}
		if !isNew || len(runs) > 0 || first.sent > 0 {
			g.unknownTo = first.at
		}
		runs = append(runs[max(len(runs)-mostRuns+1, 0):], first)
		s.runs[c.AP], i = runs, len(runs)-1
	}
	r := &runs[i]
	g.sent = min(float64(max(c.Sent-r.sent, 0)), mostSiteRate*(max(at-r.at, 0)+1))
	g.hit = min(float64(max(c.Hit-r.hit, 0)), g.sent)
	r.sent, r.hit, r.at = max(r.sent, c.Sent), max(r.hit, c.Hit), max(r.at, at)
	return g
}

// addServed takes counters that have been held up for some seconds since their node had them.
func (r *recorder) addServed(at, heldUp float64, counters []siteCounter, sites *roster) {
	for i := range counters {
		c := &counters[i]
		m := sites.at(c.AP)
		if m == nil {
			continue
		}
		g := r.served.hear(c, at-heldUp-float64(c.Age), m.Address == "")
		if g.sent > 0 {
			sums := r.batch.Site(m.Name)
			sums[logbook.SiteServed] += g.sent
			sums[logbook.SiteHit] += g.hit
		}
		if g.unknownTo > max(g.unknownFrom, r.writerBegan) {
			r.addLack(logbook.Lack{Of: logbook.OfServed, Site: m.Name, Period: r.periodOf(g.unknownFrom, g.unknownTo)})
		}
	}
}

// addSilences notes the sites that owe a counter when the batch ends, in case that is this writer's last.
func (r *recorder) addSilences(at float64, ends time.Time, sites *roster) {
	for ap := range int32(len(sites.members)) {
		m, last := &sites.members[ap], r.served.lastWord(ap)
		if m.Address != "" && !m.Retired && at > last+overdueSeconds {
			r.batch.AddSilence(m.Name, fleetapi.Period{From: r.offset.timeOf(last), To: ends})
		}
	}
}

// missServed takes the loads from a node of release 6, which passes on no counters that can be told apart.
func (r *recorder) missServed(at float64, loads []apLoad, sites *roster) {
	for _, load := range loads {
		if m := sites.at(load.AP); m != nil {
			r.addLack(logbook.Lack{Of: logbook.OfServed, Site: m.Name, Period: r.periodOf(at-loadSeconds, at)})
		}
	}
}
