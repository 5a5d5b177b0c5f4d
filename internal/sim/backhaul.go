package sim

import (
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/scenario"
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
	// origin watches for a sign of life from the origin, and link for one from it or a neighbour.
	origin, link watch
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
	// signed are the tracks whose signed manifests it has.
	signed chunk.Set
	// news is the control bytes, at full size, that have yet to cross.
	news float64
	// asked counts the questions to neighbours that are not yet logged.
	asked int
	// mapped is the placement that its map of holders is from, since mappedAt.
	mapped *placement.Index
	// sample may be from an earlier one with the same lineup.
	sample   whereabouts.Sample
	lineup   placement.Digest
	mappedAt float64
}

// A watch follows whether something has fallen silent, as a daemon comes to know it.
type watch struct {
	silent  bool
	changed float64
	known   relay.Health
}

// look updates what is known, and gives when that may next change by itself.
func (w *watch) look(now float64, silent bool) (again float64) {
	if silent != w.silent {
		w.silent, w.changed = silent, now
	}
	switch {
	case !silent && w.known == relay.Down && now < w.changed+retestAfter:
		return w.changed + retestAfter
	case !silent:
		w.known = relay.Up
	case w.known == relay.Down:
	case now < w.changed+suspectAfter:
		return w.changed + suspectAfter
	case now < w.changed+downAfter:
		w.known = relay.Suspect
		return w.changed + downAfter
	default:
		w.known = relay.Down
	}
	return math.Inf(1)
}

// payload gives what a link of the given Mbps carries above TCP, in bytes a second.
func payload(mbps float64) float64 { return scenario.BytesPerSecond(mbps) * scenario.Payload }

// watchBackhaul tells the scheduler what a daemon would know of its link by now.
func (s *station) watchBackhaul(k *worker, now float64) {
	b := &s.backhaul
	cut, originGone := b.rate <= 0, k.shared.origin.factor <= 0
	b.noticeAt = min(b.origin.look(now, cut || originGone), b.link.look(now, cut || originGone && s.sources.Finder == nil))
	lost := s.sources.Origin != relay.Down && b.origin.known == relay.Down
	s.sources.Origin = b.origin.known
	if lost {
		s.scheduler.KeepSourced(func(id chunk.ID) bool { return s.canRelay(now, id) })
		s.stale = true
	}
	known := b.gauge.Backhaul()
	known.Search = s.sources.Lead(s.cfg.BackhaulRTT)
	switch b.link.known {
	case relay.Suspect:
		known.Doubt = serve.SuspectDoubt
	case relay.Down:
		known.Rate = 0
	default:
	}
	if math.Abs(known.Rate-b.told.Rate) > notable*b.told.Rate || math.Abs(known.Doubt-b.told.Doubt) > notable || math.Abs(known.Search-b.told.Search) > notable {
		b.told, s.stale = known, true
		s.scheduler.Measured(known)
	}
}

// reachesOrigin reports whether a message would get through now.
func (s *station) reachesOrigin() bool { return s.powered && !s.backhaul.origin.silent }

// reachesNeighbours reports whether a message to another station would leave this one.
func (s *station) reachesNeighbours() bool { return s.powered && !s.backhaul.link.silent }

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

// followMap has the station fetch its map of holders, when a daemon would.
func (s *station) followMap(k *worker) {
	b := &s.backhaul
	if k.index == nil || b.mapped == k.index || !s.reachesOrigin() {
		return
	}
	sameTable := b.mapped != nil && b.mapped.Table().Digest() == k.index.Table().Digest()
	if !whereabouts.Outdated(sameTable, k.now-b.mappedAt) {
		return
	}
	moves := b.mapped != nil && !sameTable && b.lineup == k.lineup
	if moves {
		b.sample.MovedTo = k.index.Table()
	} else {
		b.sample = whereabouts.Sample{Index: k.index, AP: s.ap}
	}
	if !moves && k.now > 0 {
		b.news += float64(k.mapBytes)
	}
	b.mapped, b.lineup, b.mappedAt = k.index, k.lineup, k.now
	s.sources.Finder = b.sample
}
