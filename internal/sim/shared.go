package sim

import (
	"velmora.example/roadside.git/internal/model/pacing"
	"velmora.example/roadside.git/internal/scenario"
)

// usualOriginNodes is the size of the origin unless the events name more nodes.
const usualOriginNodes = 3

// A throttle slows all flows over a shared link alike, going by what they wanted in the last step.
// It carries any excess forward as a debt, so the link keeps its rate over time.
type throttle struct {
	factor, credit float64
}

func (t *throttle) update(allowed float64, use flowUse) {
	t.credit = min(t.credit+allowed-float64(use.moved), allowed/4)
	t.factor = 1
	if allowed <= 0 {
		t.factor, t.credit = 0, 0
	} else if use.wanted > 0 {
		t.factor = min(max(allowed+t.credit, allowed/8)/float64(use.wanted), 1)
	}
}

// flowUse counts whole bytes, so that its sum does not depend on who ran what.
type flowUse struct{ wanted, moved int64 }

func (u *flowUse) count(wanted, moved float64) {
	u.wanted += int64(wanted)
	u.moved += int64(moved)
}

// take moves another count into this one.
func (u *flowUse) take(from *flowUse) {
	u.wanted, u.moved, *from = u.wanted+from.wanted, u.moved+from.moved, flowUse{}
}

type linkUse struct {
	origin    flowUse
	districts []flowUse
	rates     pacing.Rates
	// guides counts questions, not bytes.
	guides flowUse
}

func newLinkUse(city *scenario.City) linkUse {
	return linkUse{districts: make([]flowUse, len(city.Districts)), rates: pacing.Rates{}}
}

// sharedLinks are the links that many stations use at once: the origin's, and each district's cellular.
type sharedLinks struct {
	origin     throttle
	originDown []bool
	// majority is set while most of the origin's nodes have power.
	majority  bool
	districts []throttle
	// pacer is the origin's.
	pacer pacing.Pacer
	// guides keeps the origin's answers to guideRate a second.
	guides throttle
}

func newSharedLinks(city *scenario.City, live *scenario.Live) sharedLinks {
	nodes := int32(usualOriginNodes)
	for _, e := range live.Events {
		if e.Kind == scenario.OriginDown || e.Kind == scenario.OriginUp {
			nodes = max(nodes, e.Target+1|1)
		}
	}
	s := sharedLinks{origin: throttle{factor: 1}, majority: true, originDown: make([]bool, nodes), districts: make([]throttle, len(city.Districts))}
	s.guides.factor = 1
	for i := range s.districts {
		s.districts[i].factor = 1
	}
	return s
}

func (s *sharedLinks) reshare(w *world) {
	seconds, up := w.end-w.now, 0.0
	for _, down := range s.originDown {
		if !down {
			up += 1 / float64(len(s.originDown))
		}
	}
	s.majority = up > 0.5
	var origin, guides flowUse
	rates := pacing.Rates{}
	for _, k := range w.workers {
		origin.take(&k.used.origin)
		guides.take(&k.used.guides)
		rates.Take(k.used.rates)
	}
	s.pacer.Settle(seconds, rates)
	s.guides.update(guideRate*up*seconds, guides)
	s.origin.update(payload(w.city.OriginMbps)*up*seconds, origin)
	for d := range s.districts {
		var district flowUse
		for _, k := range w.workers {
			district.take(&k.used.districts[d])
		}
		s.districts[d].update(payload(w.city.CellularDistrictMbps)*seconds, district)
	}
}
