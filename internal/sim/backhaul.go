package sim

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
	"velmora.example/roadside.git/internal/serve"
)

// A daemon promises nothing more once the origin has been silent for suspectAfter seconds, and takes
// the link as down after downAfter. It tests a link that is down every retestAfter.
const suspectAfter, downAfter, retestAfter = 0.65, 3.15, 0.5

// notable is the least change of an estimate that is acted on. Smaller ones would cost a step of the
// scheduler each, and alter none of its choices.
const notable = 0.01

// A backhaul is a station's link to the origin, and what the station has measured of it.
type backhaul struct {
	// rate is what the link really carries, in bytes a second. The station knows only its gauge.
	rate  float64
	gauge serve.Gauge
	told  serve.Backhaul // to the scheduler
	// silent is set while nothing comes from the origin, and changed is when that last changed.
	silent  bool
	changed float64
	// noticeAt is when the station next learns more of that.
	noticeAt float64

	pulls []pull
	// fillPace is what fills are allowed, and fullFillPace what they would be with the link to themselves.
	fillPace, fullFillPace float64
	// fillsFromOrigin says that the origin sent some of the last step's filling.
	fillsFromOrigin bool
	originFactor    float64
	// tracks are those whose hashes the station has fetched, and tracksAt is when the last came.
	tracks   chunk.Set
	tracksAt float64
	// news is the control bytes, at full size, that have yet to cross.
	news float64
}

type pull struct {
	transfer
	chunk chunk.ID
	pace  float64 // what the station allows, which the link may not carry
}

// payload gives what a link of the given Mbps carries above TCP, in bytes a second.
func payload(mbps float64) float64 { return scenario.BytesPerSecond(mbps) * scenario.Payload }

// watchBackhaul tells the scheduler what a daemon would know of its link by now.
func (s *station) watchBackhaul(k *worker, now float64) {
	b := &s.backhaul
	silent := b.rate <= 0 || k.shared.origin.factor <= 0
	if silent != b.silent {
		b.silent, b.changed = silent, now
		s.stale = true
	}
	known := b.gauge.Backhaul()
	b.noticeAt = math.Inf(1)
	switch {
	case !silent && b.told.Rate <= 0 && now < b.changed+retestAfter:
		known.Rate, b.noticeAt = 0, b.changed+retestAfter
	case !silent:
	case now < b.changed+suspectAfter:
		b.noticeAt = b.changed + suspectAfter
	case now < b.changed+downAfter:
		known.Doubt, b.noticeAt = serve.SuspectDoubt, b.changed+downAfter
	default:
		known.Rate = 0
	}
	if math.Abs(known.Rate-b.told.Rate) > notable*b.told.Rate || math.Abs(known.Doubt-b.told.Doubt) > notable {
		b.told, s.stale = known, true
		s.scheduler.Measured(known)
	}
}

// reachesOrigin reports whether a message would get through now.
func (s *station) reachesOrigin() bool { return s.powered && !s.backhaul.silent }

// grantPulls starts and paces the pulls, and the filling beside them.
func (s *station) grantPulls(k *worker, now float64, g *serve.Grants) {
	b := &s.backhaul
	for _, id := range g.Abandoned {
		at := b.pullAt(id)
		if at >= 0 {
			b.pulls[at].log(k.rows)
			b.pulls = slices.Delete(b.pulls, at, at+1)
		}
	}
	for i := range b.pulls {
		b.pulls[i].pace, b.pulls[i].rate = 0, 0
	}
	b.fillPace = 0
	if s.fillClass != serve.NoFill {
		b.fillPace = b.gauge.FillPace(g.FillRate)
	}
	b.fullFillPace = b.gauge.FillPace(b.told.Rate)
	wanted := b.fillPace
	for _, granted := range g.Pulls {
		wanted += b.gauge.PullPace(granted.Rate) * b.originFactor
	}
	carried := min(b.rate/max(wanted, 1), 1)
	s.fillRate = b.fillPace * carried
	for _, granted := range g.Pulls {
		p := s.pullOf(k, now, granted.Chunk)
		p.pace = b.gauge.PullPace(granted.Rate)
		p.rate = p.pace * carried * b.originFactor
	}
}

// pullOf finds the pull of a chunk, or begins it.
func (s *station) pullOf(k *worker, now float64, id chunk.ID) *pull {
	b := &s.backhaul
	at := b.pullAt(id)
	if at >= 0 {
		return &b.pulls[at]
	}
	s.fetchHashes(k, now, id.Track)
	title, rung := k.plane.Title(id.Track)
	b.pulls = append(b.pulls, pull{chunk: id, transfer: transfer{
		row:  score.Row{Kind: score.Pull, AP: s.ap, Title: title, Rendition: uint8(rung), Chunk: id.Index, From: score.Origin},
		size: float64(k.city.RungBytes(rung)), ready: max(now, b.tracksAt) + s.cfg.BackhaulRTT,
	}})
	return &b.pulls[len(b.pulls)-1]
}

func (b *backhaul) pullAt(id chunk.ID) int {
	for i := range b.pulls {
		if b.pulls[i].chunk == id {
			return i
		}
	}
	return -1
}

// movePulls runs the backhaul from one time to the next, and ends the pulls that are then over.
func (s *station) movePulls(k *worker, from, to float64) {
	b := &s.backhaul
	for i := len(b.pulls) - 1; i >= 0; i-- {
		p := &b.pulls[i]
		if p.rate <= 0 {
			continue
		}
		allowed := p.pace * max(to-max(from, p.ready), 0)
		moved := p.move(from, to, k.rows)
		b.gauge.Pulled(serve.Usage{Allowed: allowed, Moved: moved})
		s.viewerTook += moved
		k.used.origin.count(moved/b.originFactor, moved)
		s.scheduler.Pulled(p.chunk, moved)
		if p.done() {
			p.log(k.rows)
			s.scheduler.PullEnded(p.chunk, true)
			k.cached(s.ap, p.chunk)
			b.pulls, s.stale = slices.Delete(b.pulls, i, i+1), true
		}
	}
	if s.fillRate > 0 {
		s.moveFills(to - from)
	}
}

// moveFills runs the filling for so many seconds.
func (s *station) moveFills(seconds float64) {
	b, before := &s.backhaul, s.filled
	used := serve.Usage{Allowed: b.fillPace * seconds, Moved: s.fillRate * seconds}
	s.filled = min(s.filled+used.Moved, s.fillLeft)
	if !b.fillsFromOrigin { // The origin's pieces end early only because they are cut to the step.
		used.Moved = s.filled - before
	}
	b.gauge.Filled(used, b.fillPace, b.fillsFromOrigin)
	if b.gauge.FillPace(b.told.Rate) < b.fullFillPace*(1-notable) {
		s.stale = true
	}
}

func (s *station) dropPulls(k *worker) {
	for i := range s.backhaul.pulls {
		s.backhaul.pulls[i].log(k.rows)
	}
	s.backhaul.pulls = s.backhaul.pulls[:0]
}
