package score

import (
	"cmp"
	"math"
	"slices"
)

// Result holds the figures of one run. Shares are fractions of 1.
type Result struct {
	Shares
	StartWaitP50S float64 `json:"start_wait_p50_s"`
	StartWaitP99S float64 `json:"start_wait_p99_s"`
	// NeverStarted is the share of those views that got no chunk.
	NeverStarted float64 `json:"never_started"`
	OriginLoad   float64 `json:"origin_load"`
	CellularLoad float64 `json:"cellular_load"`
	// OriginEgressLoad counts all that the origin sent, and ControlLoad the control bytes on every link.
	OriginEgressLoad float64 `json:"origin_egress_load"`
	ControlLoad      float64 `json:"control_load"`
	// NeighbourShare is the part of the bytes pulled for viewers that other access points sent.
	NeighbourShare float64 `json:"neighbour_share"`
	// RadioLoad counts the chunks' bytes that radios sent, played or not.
	RadioLoad       float64 `json:"radio_load"`
	Verdicts        int64   `json:"verdicts"`
	VerdictP99Ms    float64 `json:"verdict_p99_ms"`
	FillBytes       int64   `json:"fill_bytes"`
	OriginFillBytes int64   `json:"origin_fill_bytes"`

	// Control is left for the caller to fill in.
	Control

	// WorstViews is the 1% of views that stalled longest in the window, and WorstViewsStallS their
	// mean stall. WorstDistrict is the one with the highest stall share.
	WorstViews       Shares  `json:"worst_views"`
	WorstViewsStallS float64 `json:"worst_views_stall_s"`
	WorstDistrict    Group   `json:"worst_district"`

	ByMinute     []Group `json:"by_minute"`      // named by the minute of the run, from 0
	ByDistrict   []Group `json:"by_district"`    // where the vehicle was at the time
	ByRouteKnown []Group `json:"by_route_known"` // "0", "1"
	ByPopularity []Group `json:"by_popularity"`  // titles ranked by their views in the run
	ByResumed    []Group `json:"by_resumed"`     // "from_start", "resumed"
	ByDarkArea   []Group `json:"by_dark_area"`   // "outside", "crossing"

	// StartWaitP99ByMinuteS is over the views that start in each minute of the run, from 0.
	StartWaitP99ByMinuteS []float64 `json:"start_wait_p99_by_minute_s"`

	// Uncovered has the vehicles that meet no access point in the whole run. They are in no district.
	Uncovered Shares `json:"uncovered"`

	// SurprisesByMinute is ByMinute for the much watched titles that nobody forecast.
	SurprisesByMinute []Group `json:"surprises_by_minute"`

	// ByAP has an entry for each access point: where the vehicle was at the time.
	ByAP []Shares `json:"-"`
}

// Control holds the figures that come from the control plane and the checker. A time is nil where
// the run had no such event, or never got that far.
type Control struct {
	RepairFirstS *float64 `json:"repair_first_s"`
	RepairEarlyS *float64 `json:"repair_early_s"`
	RepairFullS  *float64 `json:"repair_full_s"`
	RolloutS     *float64 `json:"rollout_s"`
	// EarlyShortS is the longest unbroken time for which some early chunk was below its target.
	EarlyShortS *float64 `json:"early_short_s"`
	Violations  int      `json:"violations"`
}

// Shares are the main figures for some of a run's chunks and viewing time.
type Shares struct {
	ScoredChunks       int64   `json:"scored_chunks"`
	LateShare          float64 `json:"late_share"`
	PlacementMissShare float64 `json:"placement_miss_share"`
	StallShare         float64 `json:"stall_share"`
	ReducedShare       float64 `json:"reduced_share"`
	LastResortShare    float64 `json:"last_resort_share"`
	ViewingLoss        float64 `json:"viewing_loss"`
}

// Group is one line of a breakdown.
type Group struct {
	Name string `json:"name"`
	Shares
}

// Result works out the figures and writes the rows that are still buffered. Feeding must be over.
// Call it once.
func (s *Scorer) Result() *Result {
	var bytes [kindCount]int64
	var originSent, neighbours int64
	r, verdicts := &Result{}, newVerdicts()
	for _, shard := range s.shards {
		shard.batch.flush()
		for k, n := range shard.bytes {
			bytes[k] += n
		}
		r.OriginFillBytes += shard.originFill
		originSent += shard.originSent
		neighbours += shard.neighbours
		verdicts.Merge(shard.verdicts)
	}
	r.FillBytes = bytes[Fill]
	r.Verdicts, r.VerdictP99Ms = verdicts.TotalCount(), float64(verdicts.ValueAtQuantile(99))/1000

	b := s.breakDown()
	dueBytes := float64(b.due) * float64(s.city.ChunkBytes)
	r.OriginLoad = ratio(float64(bytes[Pull]+bytes[Cellular]), dueBytes)
	r.CellularLoad = ratio(float64(bytes[Cellular]), dueBytes)
	r.OriginEgressLoad = ratio(float64(originSent), dueBytes)
	r.NeighbourShare = ratio(float64(neighbours), float64(bytes[Pull]))
	r.ControlLoad = ratio(float64(bytes[ControlBytes]), dueBytes)
	r.RadioLoad = ratio(float64(bytes[Placed]+bytes[Passed]), dueBytes)
	b.report(r)

	waits := s.startWaits(s.window())
	r.StartWaitP50S, r.StartWaitP99S = Quantile(waits, 0.5), Quantile(waits, 0.99)
	started, _ := slices.BinarySearch(waits, NeverStarted)
	r.NeverStarted = ratio(float64(len(waits)-started), float64(len(waits)))
	for from := 0.0; from < s.city.ScoreToS; from += 60 {
		minute := span{from, min(from+60, s.city.ScoreToS)}
		r.StartWaitP99ByMinuteS = append(r.StartWaitP99ByMinuteS, Quantile(s.startWaits(minute), 0.99))
	}
	return r
}

func (s *Scorer) window() span { return span{s.city.ScoreFromS, s.city.ScoreToS} }

func (s *Scorer) startWaits(in span) (waits []float64) {
	for i := range s.players {
		if p := &s.players[i]; in.has(p.view.Start) {
			waits = append(waits, p.startWait)
		}
	}
	return waits
}

// Quantile gives the least value that a share q of the values don't exceed, or 0 for no values. It
// sorts them.
func Quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[max(int(math.Ceil(q*float64(len(values))))-1, 0)]
}

// worstViews sums the 1% of watched views that stalled longest.
func worstViews(views []tally) (sum tally, count int) {
	views = slices.DeleteFunc(views, func(t tally) bool { return t.stalled+t.played == 0 })
	slices.SortStableFunc(views, func(a, b tally) int { return cmp.Compare(b.stalled, a.stalled) })
	count = (len(views) + 99) / 100
	for _, t := range views[:count] {
		sum.add(t)
	}
	return sum, count
}

func ratio(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}
