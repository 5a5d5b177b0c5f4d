package drill

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/check"
	"velmora.example/roadside.git/internal/sim/score"
)

// Result is a drill's score.
type Result struct {
	*score.Result
	// PlayedChunks counts the chunks that players were given, and WrongChunks those of them that
	// differed from what was published. Violations includes these.
	PlayedChunks int `json:"played_chunks"`
	WrongChunks  int `json:"wrong_chunks"`
	// Promises is the checker's judgement of each.
	Promises [5]check.Verdict `json:"promises"`
	Requests check.Requests   `json:"requests"`
	// Roamed counts the requests that tablets gave up after their vehicle had left range. No other figure has them.
	Roamed int `json:"roamed,omitzero"`
	// BrokenAdmissions is the share of admitted requests that were withdrawn, late or given up, of
	// those that the tablet did not end by leaving or by a change of mind.
	BrokenAdmissions float64 `json:"broken_admissions"`
	// Notices says how soon tablets knew of the scenario's faults.
	Notices []Notice `json:"notices,omitempty"`
	// Placements counts those that became active after time 0.
	Placements int `json:"placements"`
	// Roles has "origin", "servers", "access_points" and "vehicles", on Linux.
	Roles map[string]Role `json:"roles,omitempty"`
	Timekeeping
	// Browsers is nil for a drill without any.
	Browsers *Agreement `json:"browsers,omitempty"`

	// Faults counts the random faults of each kind.
	Faults map[string]int `json:"faults,omitempty"`
	// Seeks counts the seekers' jumps, and the times are from a jump to the whole chunk there.
	Seeks    int     `json:"seeks,omitzero"`
	SeekP50S float64 `json:"seek_p50_s,omitzero"`
	SeekP99S float64 `json:"seek_p99_s,omitzero"`
	// Finds counts the contacts in which a tablet found the gateway, and the times are from the end of join_s until then.
	Finds    int     `json:"finds,omitzero"`
	FindP50S float64 `json:"find_p50_s,omitzero"`
	FindP99S float64 `json:"find_p99_s,omitzero"`
}

// Judge scores a drill from the records of all its processes, which it finds anywhere under dir. It
// writes the transfer log to logPath, unless that is empty.
func Judge(city *scenario.City, live *scenario.Live, dir, logPath string) (_ *Result, err error) {
	j := &judge{
		city: city, live: live,
		titles: map[chunk.TrackID]*trace.Title{}, offerings: map[int32][]*trace.Offering{}, riders: map[uint64]int32{},
	}
	found, err := gather(dir)
	if err != nil {
		return nil, err
	}
	traces := found.with(trace.Extension)
	if err := readAll(traces, j.learn); err != nil {
		return nil, err
	}
	if j.run == nil {
		return nil, fmt.Errorf("%s has no records of a drill that ran to its end", dir)
	}
	if err := errors.Join(j.checkScenario(), found.checkWhole(j.run)); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	var log *score.Log
	if logPath != "" {
		if log, err = score.CreateLog(logPath, city, live); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, log.Close()) }()
	}
	j.scorer = score.New(city, live, log)
	j.shard, j.result.Faults = j.scorer.Shard(), map[string]int{}
	j.result.Roles = map[string]Role{}
	if err := readAll(traces, j.feed); err != nil {
		return nil, err
	}
	for ap := range int32(len(city.APs)) {
		j.feedHolds(j.offerings[ap])
	}
	j.feedPlayers()
	report, err := check.FilesSeenBy(check.Observer{Event: j.feedRequest, Violation: j.violated}, check.DefaultSlack, found.with(cluster.HistoryExtension)...)
	if err != nil {
		return nil, err
	}
	j.result.Result, j.result.Browsers = j.scorer.Result(), j.agreement()
	j.addReport(report)
	j.starvation.report(&j.result.Timekeeping)
	j.result.Seeks, j.result.SeekP50S, j.result.SeekP99S = len(j.seeks), score.Quantile(j.seeks, 0.5), score.Quantile(j.seeks, 0.99)
	j.result.Finds = len(j.finds)
	j.result.FindP50S, j.result.FindP99S = score.Quantile(j.finds, 0.5), score.Quantile(j.finds, 0.99)
	return &j.result, nil
}

type judge struct {
	city      *scenario.City
	live      *scenario.Live
	run       *trace.Run
	titles    map[chunk.TrackID]*trace.Title
	offerings map[int32][]*trace.Offering
	// riders has the vehicles of the tablets that are not told when they leave range.
	riders map[uint64]int32

	// views is how many the scenario must have, by the entries.
	views int32

	finds      []float64
	admitted   admissions
	starvation starvation

	scorer *score.Scorer
	shard  *score.Shard
	seeks  []float64
	// pieces are those that tablets got, if the scenario has a ladder.
	pieces   []score.Row
	arrivals []*trace.Arrival
	shown    []*trace.Shown
	result   Result
}

// violated logs a violation, and whether a machine was starved during the wait or request that the event ended.
func (j *judge) violated(p check.Promise, e *history.Event, description string) {
	starved := j.starvation.during(e.At-max(e.Took, e.Request.Ended), e.At)
	if vehicle, known := j.riders[e.Tablet]; known && p == check.PromptNo {
		j.starvation.keepBetween(starved, vehicle, e.AP)
	}
	if len(starved) > 0 {
		j.result.ViolationsWhileStarved++
	}
	slog.Error("violation", "promise", p.String(), "what", description, "starved", j.starvation.describe(starved))
}

// feedRequest counts a request by how it ended.
func (j *judge) feedRequest(e history.Event) {
	if j.roamed(e) {
		j.result.Roamed++
		return
	}
	j.admitted.see(e)
	if e.Kind == history.Refused || e.Kind == history.GaveUp {
		j.shard.Verdict(e.Request.Ended)
	}
}

// roamed reports whether a tablet gave a request up because its vehicle had left that access point's range.
func (j *judge) roamed(e history.Event) bool {
	vehicle, known := j.riders[e.Tablet]
	if !known || e.Kind != history.GaveUp {
		return false
	}
	at := e.At - j.run.Zero.Since(0)
	return !slices.ContainsFunc(j.live.Vehicles[vehicle].Contacts, func(c scenario.Contact) bool {
		return c.AP == e.AP && float64(c.Enter) <= at-e.Request.Ended && at <= min(float64(c.Leave), j.city.ScoreToS)
	})
}

func (j *judge) addReport(report check.Report) {
	zero := j.run.Zero.Since(0)
	j.result.Control, j.result.Promises = report.Control(zero, j.city, j.live.Events), report.Promises
	j.result.Requests = report.Requests
	j.result.Requests.GivenUp -= j.result.Roamed
	j.result.Violations += j.result.WrongChunks
	for _, a := range report.Activations {
		if a.At > zero {
			j.result.Placements++
		}
	}
	j.result.BrokenAdmissions, j.result.Notices = j.admitted.brokenShare(), j.admitted.notices(j.live.Events, zero)
}

func readAll(paths []string, each func(*trace.Entry)) error {
	for _, path := range paths {
		if err := trace.Read(path, each); err != nil {
			return err
		}
	}
	return nil
}

// learn takes the entries that are needed to make sense of the others.
func (j *judge) learn(e *trace.Entry) {
	switch {
	case e.Run != nil:
		j.run = e.Run
	case e.Arrival != nil:
		j.views = max(j.views, e.Arrival.View+1)
	case e.Machine != nil:
		j.starvation.machines = append(j.starvation.machines, *e.Machine)
	case e.Stall != nil:
		j.starvation.stalls = append(j.starvation.stalls, *e.Stall)
	case e.Rider != nil:
		j.riders[e.Rider.Tablet] = e.Rider.Vehicle
	case e.Title != nil:
		j.titles[e.Title.Track] = e.Title
	case e.Offering != nil:
		j.offerings[e.Offering.AP] = append(j.offerings[e.Offering.AP], e.Offering)
	}
}

func (j *judge) checkScenario() error {
	otherDigest := j.run.Scenario != "" && j.run.Scenario != digestOf(j.city, j.live)
	if otherDigest || int(j.views) > len(j.live.Views) {
		return errors.New("the records are of another scenario")
	}
	return nil
}

func (j *judge) feed(e *trace.Entry) {
	switch {
	case e.Transfer != nil:
		j.feedTransfer(e.Transfer)
	case e.Seek != nil:
		j.seeks = append(j.seeks, e.Seek.Seconds)
	case e.Find != nil:
		j.finds = append(j.finds, e.Find.Seconds)
	case e.Shown != nil:
		j.shown = append(j.shown, e.Shown)
	case e.Usage != nil:
		j.result.Roles[e.Usage.Role] = j.result.Roles[e.Usage.Role].with(e.Usage)
	case e.Fault != "":
		j.result.Faults[e.Fault]++
	case e.Arrival != nil:
		j.arrivals = append(j.arrivals, e.Arrival)
		j.result.PlayedChunks++
		if e.Arrival.Wrong {
			j.result.WrongChunks++
			at := &history.Event{At: j.run.Zero.Since(0) + e.Arrival.Seconds}
			j.violated(check.RightBytes, at, fmt.Sprintf("view %s was given other bytes than were published, %.3f s into the run", j.live.Views[e.Arrival.View].Name, e.Arrival.Seconds))
		}
	}
}

// feedTransfer leaves out what began before or after the run, and titles that the scenario doesn't have.
func (j *judge) feedTransfer(t *trace.Transfer) {
	row := score.Row{
		Kind: t.Kind, AP: t.AP, View: t.View, Chunk: t.Chunk.Index, From: t.From,
		Start: t.First.Since(j.run.Zero), End: t.Last.Since(j.run.Zero), Bytes: t.Bytes,
	}
	wanted := true
	switch t.Kind {
	case score.Fill, score.ControlBytes:
	case score.Pull, score.Stocked:
		row.Title, row.Rendition, wanted = j.identify(t.Chunk.Track)
	case score.Carries:
		row.Title, row.Rendition, wanted = j.identify(t.Chunk.Track)
		row.Bytes = j.city.RungBytes(int(row.Rendition))
	default:
		row.Title, row.Rendition = j.live.Views[t.View].Title, j.rendition(t.Rung)
		if j.city.Rungs() > 1 {
			j.pieces = append(j.pieces, row)
		}
	}
	if wanted && row.Start >= 0 && !j.afterRun(t.First) {
		j.shard.Add(row)
	}
}

// afterRun tells the records that a drill's other machines wrote once the first had stopped.
func (j *judge) afterRun(at trace.Time) bool { return at > j.run.End }

// identify gives a track's place in the scenario, if it has one.
func (j *judge) identify(track chunk.TrackID) (title int32, rendition uint8, known bool) {
	t := j.titles[track]
	if t == nil {
		return 0, 0, false
	}
	return t.Title, j.rendition(t.Rung), true
}

func (j *judge) rendition(rung int) uint8 { return uint8(j.run.Renditions.First + rung) }

// feedHolds turns one access point's offerings into a row for each unbroken offer of a copy.
func (j *judge) feedHolds(offerings []*trace.Offering) {
	slices.SortStableFunc(offerings, func(a, b *trace.Offering) int { return cmp.Compare(a.At, b.At) })
	since := map[chunk.ID]float64{}
	offerings = slices.DeleteFunc(offerings, func(o *trace.Offering) bool { return j.afterRun(o.At) })
	for i, o := range append(offerings, &trace.Offering{At: j.run.End}) {
		now, offered := max(o.At.Since(j.run.Zero), 0), make(map[chunk.ID]float64, len(o.Chunks))
		for _, id := range o.Chunks {
			start, before := since[id]
			if offered[id] = now; before {
				offered[id] = start
			}
		}
		// A loss of power at time 0 comes a little early. Its rows have no length, but show what the disk began with.
		inRun := o.At.Since(j.run.Zero) > -2*cutAhead
		for id, start := range since {
			title, rendition, known := j.identify(id.Track)
			if _, still := offered[id]; !still && known && inRun {
				j.shard.Add(score.Row{
					Kind: score.Holds, AP: offerings[i-1].AP, Title: title, Rendition: rendition, Chunk: id.Index,
					Start: start, End: now, Bytes: j.city.RungBytes(int(rendition)),
				})
			}
		}
		since = offered
	}
}
