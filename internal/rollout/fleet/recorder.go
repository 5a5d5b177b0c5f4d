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
	// longestStandstill is the most for which a leader may stop, and still have heard all that happened. It is too short for
	// another to be elected.
	longestStandstill = 2.5
	// handoverSeconds is how long an earlier leader may still be counting, until it finds that it has been replaced.
	handoverSeconds = 5
	// timelySeconds is the oldest that a report may tell of, for the gap to name that time if its batch is lost.
	timelySeconds = float64(logbook.LostLead/time.Second) - 5
	// All tablets together may add so many incidents to the history, which is two million in a day.
	incidentsPerSecond, incidentBurst = 20, 250_000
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
	// These are steady: when the term's sums begin, when the writer and the batch did, when the last batch ended, when the process was
	// last seen to run, and the last look at the sites.
	since, writerBegan, began, cutAt, ranAt, lookedAt float64
	// held has the incidents that wait for their causes. isRecalling is set until the board knows of earlier terms' outages.
	held        []experience.Dated
	isRecalling bool
	room        *rate.Limiter
	served      served
	// arrears is the batch's, unsettled has those of earlier ones, and unsaved the reports of all.
	arrears   *arrears
	unsettled []*arrears
	unsaved   map[uint64]bool
	isClosed  bool
}

func newRecorder(book *logbook.Book, board *experience.Board, clock func() time.Time) *recorder {
	written := make(chan struct{})
	close(written)
	r := &recorder{
		book: book, board: board, clock: clock, written: written, isRecalling: true,
		room: rate.NewLimiter(incidentsPerSecond, incidentBurst), arrears: new(arrears), unsaved: map[uint64]bool{},
	}
	r.ranAt = now()
	r.since, r.served.from = r.ranAt+handoverSeconds, r.ranAt
	r.beginWriter(r.since)
	return r
}

func (r *recorder) clockOffset() wallOffset { return wallOffset(secondsOf(r.clock()) - now()) }

func (r *recorder) beginWriter(at float64) {
	r.offset, r.writerBegan, r.began, r.lookedAt = r.clockOffset(), at, at, at
	if r.batch == nil {
		r.batch = logbook.NewBatch(r.offset.timeOf(at))
	} else {
		r.batch.BeginAnew(r.offset.timeOf(at))
	}
}

// noteRunning comes before all else. After a standstill another node may lead, so the writer begins as a new term's does.
func (r *recorder) noteRunning(at float64, sites *roster) {
	if at-r.ranAt > longestStandstill {
		r.cut(r.ranAt, sites)
		r.served = served{from: at}
		r.beginWriter(at + handoverSeconds)
	}
	r.ranAt = at
}

// hear counts a report unless it has had that one, and reports whether its sender may forget it.
func (r *recorder) hear(at float64, report *experience.Report, sites *roster) (isConfirmed bool) {
	if r.isClosed {
		return false
	}
	heard, isNew := r.board.Hear(at, report)
	if !isNew {
		return !r.unsaved[report.ID]
	}
	from, made := report.Period(at)
	lack := logbook.Lack{Vehicle: report.Vehicle, Line: report.Line, Period: r.periodOf(from, made)}
	if made < r.since || !r.board.Remembers(made) { // It may have been counted before.
		lack.Of = logbook.OfSums
	} else if !report.IsLoss {
		r.batch.AddReport(report.Line, report.Vehicle, namesOf(heard.Passes, sites), &heard.Figures)
	}
	kept := heard.Incidents[:0]
	isLate := made < at-timelySeconds || at < r.writerBegan || r.isRecalling
	for _, incident := range heard.Incidents {
		isLate = isLate || incident.From < at-timelySeconds
		if r.room.Allow() {
			kept = append(kept, incident)
		} else {
			heard.LeftOut++
		}
	}
	r.held = append(r.held, kept...)
	r.batch.LeftOut += heard.LeftOut
	if report.IsLoss || heard.IsCut || isLate && heard.LeftOut > 0 {
		lack.Of = logbook.OfReports
	}
	if lack.Of != "" {
		r.addLack(lack)
	}
	if isLate || lack.Of != "" {
		r.owe(report.ID, kept)
	}
	return !r.unsaved[report.ID]
}

// namesOf gives the sites among which a report's viewing is shared.
func namesOf(passes []experience.Pass, sites *roster) (names []string) {
	for i, pass := range passes {
		hasJustArrived := i == len(passes)-1 && len(names) > 0
		if m := sites.at(pass.AP); m != nil && !hasJustArrived {
			names = append(names, m.Name)
		}
	}
	return names
}

// tick is called every few seconds.
func (r *recorder) tick(at float64, sites *roster) {
	r.noteRunning(at, sites)
	if math.Abs(float64(r.clockOffset()-r.offset)) >= leastStep {
		r.cut(at, sites)
		r.beginWriter(max(at, r.writerBegan))
	}
	r.settle(at)
	if !r.isRecalling {
		r.blame(at-blameAfter, sites)
	}
	isNews := func(o experience.Outage) bool { return !o.Lasts || o.From >= r.cutAt }
	isDue := at-r.began >= batchSeconds && (r.batch.HasReports() || !r.arrears.isEmpty() || slices.ContainsFunc(r.board.Outages(r.cutAt, at), isNews))
	if isDue || !r.offset.timeOf(at).Before(r.batch.Deadline()) {
		r.cut(at, sites)
	}
}

// close hands over all that it has.
func (r *recorder) close(sites *roster) {
	at := now()
	r.blame(math.Inf(1), sites)
	r.noteRunning(at, sites)
	r.cut(at, sites)
	r.isClosed = true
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
	for _, o := range r.board.Outages(r.cutAt, at) {
		if m := sites.at(o.AP); m != nil {
			r.batch.AddOutage(&fleetapi.Outage{Period: r.periodOf(o.From, o.To), Site: m.Name, Fault: string(o.Fault), Lasts: o.Lasts})
			if o.Fault == experience.Down || o.Fault == experience.Away {
				r.batch.Site(m.Name)[logbook.SiteDown] += max(min(o.To, at)-max(o.From, r.began), 0)
			}
		}
	}
	if !r.isRecalling {
		r.blame(at-blameAfter, sites)
	}
	r.addSilences(at, ends, sites)
	ended := r.batch
	r.batch, r.began, r.cutAt = ended.End(ends), at, at
	if r.book.IsOff() {
		r.arrears = new(arrears)
		return
	}
	r.written = r.book.Add(ended)
	if !r.isRecalling && !r.arrears.isEmpty() {
		r.arrears.span, r.arrears.endedAt = ended.Span(), at
		r.unsettled, r.arrears = append(r.unsettled, r.arrears), new(arrears)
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

// recall tells the board of outages from the history. One that was not seen to end has lasted until somebody recorded again.
func (r *recorder) recall(found *fleetapi.History[fleetapi.Outage], sites *roster) {
	steady := func(t time.Time) float64 { return secondsOf(t) - float64(r.offset) }
	for _, o := range found.Rows {
		from, to := steady(o.From), steady(o.To)
		for _, gap := range found.Missing {
			if o.Lasts && gap.From.Sub(o.To).Abs() <= reviewEvery {
				to = steady(gap.To)
			}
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
	r.noteRunning(at, sites)
	seconds := at - r.lookedAt
	if seconds <= 0 {
		return
	}
	r.lookedAt = at
	for i := range looks {
		if l, m := &looks[i], &sites.members[i]; l.isUp && l.beat.heard {
			addLoad(r.batch.Site(m.Name), l, m, seconds)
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
