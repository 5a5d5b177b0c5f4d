package plan

import (
	"math/rand/v2"
	"sync"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan/journey"
)

// band is one band of one layer of a table.
type band struct {
	from, to   float64
	first, end int32 // lanes
	rung       uint8
}

func bandsOf(table *placement.Table) (bands []band) {
	for layer, list := range table.Layers() {
		for i, b := range list {
			to := max(float64(b.From)*bandGrowth, float64(b.From)+tickS)
			if i+1 < len(list) && list[i+1].Rung == b.Rung {
				to = float64(list[i+1].From)
			}
			bands = append(bands, band{float64(b.From), to, table.FirstLane(layer, i), table.FirstLane(layer, i+1), b.Rung})
		}
	}
	return bands
}

// lane sums what one lane holds. The last entry of each array, for no cut-off at all, is zero.
type lane struct {
	band        int
	bottom, top int // lowest and highest level; top is 0 for an empty lane
	early       bool
	// smallest is set for the lowest rung of the longest ladders, and middle for the rungs between that and the full one.
	smallest, middle bool

	// Each is for the chunks at or above a level.
	bytes  [levels + 1]int64
	chunks [levels + 1]int32
	value  [levels + 1]float32
}

// cutOff gives the lowest level of the lane's own that is at least this one, or levels for none.
func (l *lane) cutOff(level int) int {
	if level > l.top {
		return levels
	}
	for level = max(level, l.bottom); l.chunks[level] == l.chunks[level+1]; {
		level++
	}
	return level
}

// held gives the bytes that a share's cuts select.
func held(lanes []lane, s *placement.Share) (bytes int64) {
	for _, c := range s.Cuts() {
		bytes += lanes[c.Lane()].bytes[c.Level()]
	}
	return bytes
}

// sizes gives a track whose Size suits an entry: its mean, if the track has been withdrawn.
func (c *catalogue) sizes(e *placement.Entry) *chunk.Track {
	if track := c.track(e.Track); track != nil && track.Count >= e.Count() {
		return track
	}
	return &chunk.Track{Bytes: e.Bytes}
}

// bandSpan is one span of an entry, with the sizes of its chunks.
type bandSpan struct {
	entry *placement.Entry
	track *chunk.Track
	at    int
}

// spansByBand lists each band's spans, in the order of their tracks.
func (c *catalogue) spansByBand(table *placement.Table) [][]bandSpan {
	spans, entries := make([][]bandSpan, len(bandsOf(table))), table.Entries()
	for i := range entries {
		e := &entries[i]
		track, first := c.sizes(e), table.FirstBand(e)
		for at := range e.Spans {
			spans[first+at] = append(spans[first+at], bandSpan{e, track, at})
		}
	}
	return spans
}

// lanes sums up each lane of a table, with real sizes and the catalogue's present values. It goes band by
// band, since one band's lanes fit in a processor's cache.
func (c *catalogue) lanes(table *placement.Table) []lane {
	lanes, bands, spans := make([]lane, table.Lanes()), bandsOf(table), c.spansByBand(table)
	parallel.For(len(bands), func(i int) {
		b := bands[i]
		for level, row := range c.sumBand(table, b, spans[i]) {
			for at, sum := range row {
				l := &lanes[int(b.first)+at]
				l.bytes[level], l.chunks[level], l.value[level] = sum.bytes, sum.chunks, sum.value
				l.early = l.early || sum.early
			}
		}
		for at := b.first; at < b.end; at++ {
			lanes[at].band, lanes[at].smallest = i, b.rung > 0 && b.rung == bands[len(bands)-1].rung
			lanes[at].middle = b.rung > 0 && !lanes[at].smallest
			lanes[at].accumulate()
		}
	})
	return lanes
}

// levelSum is what one lane has at one level.
type levelSum struct {
	bytes  int64
	chunks int32
	value  float32
	early  bool
}

// sumBand gives a band's sums by level and lane. A span has one level, so its chunks' sums lie side by side in memory.
func (c *catalogue) sumBand(table *placement.Table, b band, spans []bandSpan) (rows [levels][]levelSum) {
	for _, s := range spans {
		e, track, span := s.entry, s.track, s.entry.Spans[s.at]
		if rows[span.Level] == nil {
			rows[span.Level] = make([]levelSum, b.end-b.first)
		}
		row, value := rows[span.Level], float32(c.value(e.Track, e.SpanStart(s.at), span.End))
		table.WalkSpan(e, s.at, func(index, lane int32) {
			sum := &row[lane-b.first]
			sum.bytes += track.Size(index)
			sum.chunks++
			sum.value += value
			sum.early = sum.early || index < EarlyChunks
		})
	}
	return rows
}

// accumulate turns each level's own sums into those of the chunks at or above it.
func (l *lane) accumulate() {
	for level := levels - 1; level >= 0; level-- {
		if l.chunks[level] > 0 {
			l.bottom, l.top = level, max(l.top, level)
		}
		l.bytes[level] += l.bytes[level+1]
		l.chunks[level] += l.chunks[level+1]
		l.value[level] += l.value[level+1]
	}
}

// model is the catalogue with the traffic that watches it.
type model struct {
	*catalogue
	traffic func() *journey.Traffic
	links   func() links
	// samples maps a sampling to the function that gives its sample.
	samples sync.Map
	// weighed is not for concurrent use.
	weighed map[rungSampling]*journeys
}

// A sampling is all that a band's sample depends on.
type sampling struct {
	from, to float64
	seed     uint64
	depth    int
}

func newModel(in *Input) *model {
	c := newCatalogue(in)
	return &model{catalogue: c, traffic: sync.OnceValue(in.Traffic), links: sync.OnceValue(c.rateLinks), weighed: map[rungSampling]*journeys{}}
}

// Map gives the input's roads and sites.
func (in *Input) Map() *journey.Roads {
	sites := make([]journey.Site, len(in.APs))
	for i, ap := range in.APs {
		sites[i] = journey.Site{Lon: ap.Lon, Lat: ap.Lat}
	}
	return journey.NewRoads(sites, in.Nodes, in.Roads)
}

// Traffic gives the input's trips.
func (in *Input) Traffic() *journey.Traffic {
	return journey.NewTraffic(in.Map(), in.Vehicles, in.JoinS)
}

// sample gives journeys for a band. The rungs' bands of the same slack share theirs.
func (m *model) sample(b band, seed uint64, depth int) *journey.Sample {
	draw := sync.OnceValue(func() *journey.Sample { return m.draw(sampling{b.from, b.to, seed, depth}) })
	first, _ := m.samples.LoadOrStore(sampling{b.from, b.to, seed, depth}, draw)
	return first.(func() *journey.Sample)() //nolint:forcetypeassert // It holds nothing else.
}

func (m *model) draw(s sampling) *journey.Sample {
	m.in.rest()
	return m.traffic().Sample(s.seed<<32|uint64(s.from), s.depth, func(r *rand.Rand) float64 {
		return m.in.StartupS + m.demand.Slack(r, s.from, s.to)
	})
}

// Seeds of the samples. A plan is judged on other journeys than it was made from.
const (
	planningSeed = iota
	judgingSeed
)

const judgingDepth = 100

// missShare gives the share of played time whose chunks are on no access point of the journey.
// It counts the copies in gaps as held, and tracks that the table lacks as missed.
func (m *model) missShare(p *placement.Placement) float64 { return m.missShareLess(p, nil) }

// gapValues gives, for each lane, the value that access points lack there.
type gapValues map[int32]map[int32]float32

func (m *model) gapValues(p *placement.Placement) gapValues {
	gaps := gapValues{}
	for ap, share := range p.Shares {
		for e := range share.EachException {
			if e.Held || p.Unconfirmed[ap] {
				break
			}
			id, lane := e.ID, e.Place.Lane()
			if gaps[lane] == nil {
				gaps[lane] = map[int32]float32{}
			}
			gaps[lane][int32(ap)] += float32(m.value(id.Track, id.Index, id.Index+1))
		}
	}
	return gaps
}

func (m *model) missShareLess(p *placement.Placement, gaps gapValues) float64 {
	lanes, index, bands := m.lanes(p.Table), p.Index(), bandsOf(p.Table)
	hits := parallel.Map(len(bands), func(i int) (hit float64) {
		sample := m.sample(bands[i], judgingSeed, judgingDepth)
		coveredBy := make([]int32, sample.Len())
		for l := bands[i].first; l < bands[i].end; l++ {
			aps, cutOffs := index.Ranking(l)
			lacking := gaps[l]
			for rank, ap := range aps {
				fresh := 0
				for _, j := range sample.Passing(ap) {
					if coveredBy[j] != l+1 {
						coveredBy[j] = l + 1
						fresh++
					}
				}
				hit += float64(fresh) * float64(lanes[l].value[cutOffs[rank]]-lacking[ap])
			}
		}
		return hit / float64(max(sample.Len(), 1))
	})
	return min(max(1-sum(hits)/m.played(), 0), 1)
}

// played sums the values of all the catalogue's chunks.
func (c *catalogue) played() float64 {
	played := 1e-9
	for _, t := range c.in.Tracks {
		for from := int32(0); from < t.Count; from += 8 {
			to := min(from+8, t.Count)
			played += c.value(t.ID, from, to) * float64(to-from)
		}
	}
	return played
}

// Judge gives a function for the miss shares of a run's placements. Unlike MissShare it counts gaps, and errs
// high: a journey that first meets a gap has missed that chunk.
func Judge(in *Input) func(*placement.Placement) float64 {
	m := newModel(in)
	return func(p *placement.Placement) float64 { return m.missShareLess(p, m.gapValues(p)) }
}

// MissShare gives a placement's expected placement miss share, with airtime taken to be plenty.
func MissShare(in *Input, p *placement.Placement) (float64, error) {
	if err := in.fits(p); err != nil {
		return 0, err
	}
	return newModel(in).missShare(p), nil
}
