package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/model/experience"
)

// Times are in seconds.
const (
	// batchSeconds is how often the history is written while there is news. Otherwise a batch lasts until its deadline.
	batchSeconds = 15
	// blameAfter gives a site's fault the time to be found, before an incident is put down to it.
	blameAfter = 20
	// longestStandstill is the most for which a leader may stop, and still have heard all that happened. Another may be elected
	// meanwhile, whose sums begin transitSeconds later, so a longer one would hide the gap.
	longestStandstill = transitSeconds
	// oldestSummed is the age up to which the board is sure to know a report for a repeat.
	oldestSummed = 2400
	// transitSeconds is what a report's age may lack, since a stream that stands still for longer is given up. One that was
	// made before the term was that old may be in an earlier leader's sums.
	transitSeconds = 5
	// All tablets together may add so many incidents to the history, which is two million in a day.
	incidentsPerSecond, incidentBurst = 20, 250_000
	// mostSiteRate, in bytes a second, is more than any radio carries.
	mostSiteRate = 1.25e9
)

// A recorder gathers a term's history in batches, and hands them to the book. It never waits. Its passengers' lock guards it.
type recorder struct {
	book  *logbook.Book
	board *experience.Board
	clock func() time.Time
	batch *logbook.Batch
	// written is closed once the last batch has been tried.
	written <-chan struct{}
	// offset turns steady times into those of the batch's writer.
	offset wallOffset
	// These are steady: when the term's sums begin, when the batch did, and the last tick and look at the sites.
	since, began, ticked, lookedAt float64
	// held has the incidents that wait for their causes. isRecalling is set until the board knows of earlier terms' outages.
	held        []experience.Dated
	isRecalling bool
	room        *rate.Limiter
	// counters has each site's at the last look.
	counters map[int32]fleetapi.Service
}

func newRecorder(book *logbook.Book, board *experience.Board, clock func() time.Time) *recorder {
	written := make(chan struct{})
	close(written)
	r := &recorder{
		book: book, board: board, clock: clock, written: written, isRecalling: true,
		room: rate.NewLimiter(incidentsPerSecond, incidentBurst), counters: map[int32]fleetapi.Service{},
	}
	r.since = now() + transitSeconds
	r.beginWriter(r.since)
	return r
}

func (r *recorder) clockOffset() wallOffset { return wallOffset(secondsOf(r.clock()) - now()) }

func (r *recorder) beginWriter(at float64) {
	r.offset, r.began, r.ticked, r.lookedAt = r.clockOffset(), at, at, at
	r.batch = logbook.NewBatch(r.offset.timeOf(at))
}

// hear takes what the board has counted of a report.
func (r *recorder) hear(at float64, report *experience.Report, heard *experience.Heard, sites *roster) {
	if age := float64(report.Age); at-age >= r.since && age < oldestSummed {
		var names []string
		for i, pass := range heard.Passes {
			hasJustArrived := i == len(heard.Passes)-1 && len(names) > 0
			if m := sites.at(pass.AP); m != nil && !hasJustArrived {
				names = append(names, m.Name)
			}
		}
		r.batch.AddReport(report.Line, report.Vehicle, names, &heard.Figures)
	}
	r.batch.LeftOut += heard.LeftOut
	for _, incident := range heard.Incidents {
		if r.room.Allow() {
			r.held = append(r.held, incident)
		} else {
			r.batch.LeftOut++
		}
	}
}

// tick is called every few seconds.
func (r *recorder) tick(at float64, sites *roster) {
	if at-r.ticked > longestStandstill || math.Abs(float64(r.clockOffset()-r.offset)) >= leastStep {
		r.cut(r.ticked, sites)
		r.beginWriter(at)
	}
	r.ticked = at
	if !r.isRecalling {
		r.blame(at-blameAfter, sites)
	}
	isNews := func(o experience.Outage) bool { return !o.Lasts || o.From >= r.began }
	isDue := at-r.began >= batchSeconds && (r.batch.HasReports() || slices.ContainsFunc(r.board.Outages(r.began, at), isNews))
	if isDue || !r.offset.timeOf(at).Before(r.batch.Deadline()) {
		r.cut(at, sites)
	}
}

// close hands over all that it has.
func (r *recorder) close(sites *roster) {
	r.blame(math.Inf(1), sites)
	r.cut(min(now(), r.ticked+longestStandstill), sites)
}

// cut ends the batch at a time, or at its deadline if that was before.
func (r *recorder) cut(at float64, sites *roster) {
	ends := r.offset.timeOf(at)
	if deadline := r.batch.Deadline(); ends.After(deadline) {
		ends = deadline
	}
	if !ends.After(r.batch.From()) {
		return
	}
	for _, o := range r.board.Outages(r.began, at) {
		if m := sites.at(o.AP); m != nil {
			r.batch.AddOutage(&fleetapi.Outage{Period: r.periodOf(o.From, o.To), Site: m.Name, Fault: string(o.Fault), Lasts: o.Lasts})
		}
	}
	ended := r.batch
	r.batch, r.began = ended.End(ends), at
	if !r.book.IsOff() {
		r.written = r.book.Add(ended)
	}
}

func (r *recorder) periodOf(from, to float64) fleetapi.Period {
	return fleetapi.Period{From: r.offset.timeOf(from), To: r.offset.timeOf(to)}
}

// blame adds to the batch the incidents that began before a time.
func (r *recorder) blame(before float64, sites *roster) {
	r.held = slices.DeleteFunc(r.held, func(d experience.Dated) bool {
		if d.From > before {
			return false
		}
		cause, blamed := r.board.Blame(&d)
		incident := fleetapi.Incident{
			Period: r.periodOf(d.From, d.To), Kind: d.Kind.String(), Vehicle: d.Vehicle, Line: d.Line,
			Count: int(d.Count), Seconds: float64(d.Seconds), Cause: string(cause), Cellular: d.Cellular.String(),
		}
		last, next := sites.at(d.Last), sites.at(r.board.Heading(d.Place))
		if m := cmp.Or(sites.at(blamed), last, next); m != nil {
			incident.Site, incident.Lon, incident.Lat = m.Name, m.Lon, m.Lat
		}
		if blamed == experience.NoAP && !d.InRange && last != nil && next != nil && next != last {
			incident.Next, incident.Lon, incident.Lat = next.Name, (last.Lon+next.Lon)/2, (last.Lat+next.Lat)/2
		}
		r.batch.AddIncident(&incident, d.Mark)
		return true
	})
}

// recall tells the board of outages from the history. One that was not seen to end has lasted until this term.
func (r *recorder) recall(outages []fleetapi.Outage, sites *roster) {
	steady := func(t time.Time) float64 { return secondsOf(t) - float64(r.offset) }
	for _, o := range outages {
		from, to := steady(o.From), steady(o.To)
		if o.Lasts {
			to = r.since
		}
		if ap, isKnown := sites.byName[o.Site]; isKnown {
			r.board.Recall(experience.Outage{AP: ap, Fault: experience.Fault(o.Fault), From: from, To: to})
		}
	}
	r.isRecalling = false
}

// A siteLook is what the leader sees of a site at one moment.
type siteLook struct {
	experience.Finding
	isUp bool
	beat beat
}

// look adds to the sites' sums, as if each had been the same since the last look.
func (r *recorder) look(at float64, looks []siteLook, sites *roster) {
	seconds := min(at-r.lookedAt, longestStandstill)
	if seconds <= 0 {
		return
	}
	r.lookedAt = at
	for i := range looks {
		l, m := &looks[i], &sites.members[i]
		switch {
		case l.Fault == experience.Down || l.Fault == experience.Away:
			r.batch.Site(m.Name)[logbook.SiteDown] += seconds
		case l.isUp && l.beat.heard:
			sums := r.batch.Site(m.Name)
			addLoad(sums, l, m, seconds)
			r.addServed(sums, int32(i), l.beat.service, seconds)
		}
	}
}

func addLoad(sums *logbook.SiteSums, l *siteLook, m *member, seconds float64) {
	const countedSeconds = 60 // as in fleetapi.Service
	service, load := &l.beat.service, &l.beat.load.Load
	for sum, perSecond := range (logbook.SiteSums{
		logbook.SiteUp: 1, logbook.SiteAsked: float64(service.Asked) / countedSeconds, logbook.SiteLate: float64(service.Late) / countedSeconds,
		logbook.SiteRadioBusy: float64(service.Radio), logbook.SiteRadioCarried: float64(service.Radio * load.RadioRate),
		logbook.SiteBackhaulBusy: float64(service.Backhaul), logbook.SiteBackhaulFull: flag(l.Full == experience.BackhaulFull),
		logbook.SiteBackhaulWorth: float64(load.Price), logbook.SiteBackhaulRate: float64(load.BackhaulRate), logbook.SiteUplinkRate: float64(m.Link.Uplink),
	}) {
		sums[sum] += perSecond * seconds
	}
}

// addServed adds what a site's counters have gained. Those of one that has restarted begin at 0.
func (r *recorder) addServed(sums *logbook.SiteSums, ap int32, is fleetapi.Service, seconds float64) {
	was, isKnown := r.counters[ap]
	r.counters[ap] = is
	if !isKnown {
		return
	}
	if is.Sent < was.Sent || is.Hit < was.Hit {
		was = fleetapi.Service{}
	}
	served := min(float64(is.Sent-was.Sent), mostSiteRate*(seconds+loadSeconds))
	sums[logbook.SiteServed] += served
	sums[logbook.SiteHit] += min(float64(is.Hit-was.Hit), served)
}
