// Package siting chooses where more equipment would spare the most late chunks.
//
// A simulation for each of some 20,000 places would take days, so it goes by a fluid model: a view's buffer fills in
// range and drains out of it, and the view is late while that is empty. The model only has to order the choices.
// What they gain together is then simulated. See journal/where-to-spend.md.
package siting

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/base/minheap"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// dealtViews of each period are followed. That is some dozens on every road that is worth a site.
	dealtViews = 8000
	// startSpread moves a view's start by up to so many seconds, which is several sites along its road.
	startSpread = 120
)

// Model is a sample of a scenario's views, with what the roadside gives each.
type Model struct {
	city  *scenario.City
	views []view
	// visits has the passes of each access point.
	visits [][]pass
	// seconds is the time in which the whole city would watch as much as the sample.
	seconds float64
}

type view struct {
	vehicle *scenario.Vehicle
	start   float64
	// held is the share of its chunks that an access point has, and aboard counts the passengers of its vehicle, and seats those of its tablet.
	held, aboard, seats float64
	// supply has, for each second, the seconds of film that it can fetch.
	supply []float32
}

// A pass is the seconds of a view in which it can fetch from one site.
type pass struct{ view, from, to int32 }

// An option is something to buy: a backhaul of so many Mbps for some passes.
type option struct {
	passes []pass
	mbps   float64
}

// A Pick is an option, and the share of all viewing that it brings on time, once the picks before it are there.
type Pick struct {
	Index int
	Gain  float64
}

// New models history and the run. held gives, by title, the share of its chunks that an access point has.
func New(city *scenario.City, live *scenario.Live, held []float64) *Model {
	m := &Model{city: city, visits: make([][]pass, len(city.APs))}
	m.sample(&city.History, held)
	m.sample(&live.Period, held)
	for ap, passes := range m.visits {
		m.install(m.views, option{passes, city.APs[ap].BackhaulMbps})
	}
	return m
}

// end gives the time up to which a period says what happens.
func end(p *scenario.Period) (last float64) {
	for _, v := range p.Vehicles {
		if len(v.Contacts) > 0 {
			last = max(last, float64(v.Contacts[len(v.Contacts)-1].Leave))
		}
	}
	if len(p.Views) > 0 {
		last = max(last, p.Views[len(p.Views)-1].Start)
	}
	return last
}

// sample deals the period's views anew, with other titles and starts. Choices would otherwise fit the chance
// of who played what, and gain less on any other day than the run foretells.
func (m *Model) sample(p *scenario.Period, held []float64) {
	if len(p.Views) == 0 {
		return
	}
	aboard := map[string]float64{}
	seats := p.Seats()
	for i := range p.Vehicles {
		aboard[p.Vehicles[i].Carrier()] += float64(max(seats[i], 1))
	}
	until, r := end(p), draw.Seed(1).Rand()
	m.seconds += until * dealtViews / float64(len(p.Views))
	for i := range dealtViews {
		played, other := &p.Views[i*len(p.Views)/dealtViews], &p.Views[r.IntN(len(p.Views))]
		vehicle := &p.Vehicles[played.Vehicle]
		start := max(played.Start+startSpread*(2*r.Float64()-1), 0)
		length := max(min(played.Start+float64(played.Chunks)*m.city.ChunkS, until)-start, 0)
		m.views = append(m.views, view{vehicle, start, held[other.Title], aboard[vehicle.Carrier()], float64(seats[played.Vehicle]), make([]float32, int(length))})
		for _, c := range vehicle.Contacts {
			m.visits[c.AP] = m.appendPass(m.visits[c.AP], len(m.views)-1, float64(c.Enter), float64(c.Leave))
		}
	}
}

// appendPass adds what a view can use of a time in range, if anything.
func (m *Model) appendPass(passes []pass, index int, enter, leave float64) []pass {
	v := &m.views[index]
	from := int32(max(enter+m.city.JoinS-v.start, 0))
	to := int32(min(leave-v.start, float64(len(v.supply))))
	if from >= to {
		return passes
	}
	return append(passes, pass{int32(index), from, to})
}

// crowd gives the mean number of views at a site.
func (m *Model) crowd(o option) float64 {
	var seconds float64
	for _, p := range o.passes {
		seconds += float64(p.to - p.from)
	}
	return seconds / cmp.Or(m.seconds, 1)
}

// raise lets a view use an option in one of its passes. The backhaul has to bring only what the disk lacks.
func (m *Model) raise(supply []float32, p pass, mbps, crowd float64) {
	v := &m.views[p.view]
	sharers := v.aboard + crowd
	radio := min(m.city.RadioLinkMbps/v.seats, m.city.RadioAPMbps/sharers)
	const leastMissing = 0.01
	fetched := min(radio, mbps/sharers/max(1-v.held, leastMissing))
	rate := float32(scenario.BytesPerSecond(fetched) * scenario.Payload * m.city.ChunkS / float64(m.city.ChunkBytes))
	for at := p.from; at < p.to; at++ {
		supply[at] = max(supply[at], rate)
	}
}

func (m *Model) install(views []view, o option) {
	crowd := m.crowd(o)
	for _, p := range o.passes {
		m.raise(views[p.view].supply, p, o.mbps, crowd)
	}
}

// late gives the seconds for which a view's buffer is empty.
func (m *Model) late(supply []float32) float64 {
	room := float32(m.city.TabletGB * 1e9 / float64(m.city.ChunkBytes) * m.city.ChunkS)
	var buffer, late float32
	for _, fetched := range supply {
		buffer += fetched - 1
		if buffer < 0 {
			late -= buffer
			buffer = 0
		} else if buffer > room {
			buffer = room
		}
	}
	return float64(late)
}

// gain gives the late seconds that an option would spare. A view's passes lie together.
func (m *Model) gain(views []view, o option) (spared float64) {
	crowd := m.crowd(o)
	var supply []float32
	for rest := o.passes; len(rest) > 0; {
		index := rest[0].view
		supply = append(supply[:0], views[index].supply...)
		for ; len(rest) > 0 && rest[0].view == index; rest = rest[1:] {
			m.raise(supply, rest[0], o.mbps, crowd)
		}
		spared += m.late(views[index].supply) - m.late(supply)
	}
	return spared
}

// choose takes the best option again and again, and gives fewer than asked for if no more would gain. A gain only
// falls as others are bought, so just the best so far has to be worked out anew.
func (m *Model) choose(options []option, count int) (picks []Pick) {
	views, watched := slices.Clone(m.views), 0.0
	for i := range views {
		views[i].supply = slices.Clone(views[i].supply)
		watched += float64(len(views[i].supply))
	}
	type estimate struct{ index, picksBefore int }
	var best minheap.Queue[estimate]
	for i, gain := range parallel.Map(len(options), func(i int) float64 { return m.gain(views, options[i]) }) {
		best.Push(-gain, estimate{i, 0})
	}
	for len(picks) < count && best.Len() > 0 {
		key, top := best.Pop()
		switch {
		case key >= 0:
			return picks
		case top.picksBefore < len(picks):
			best.Push(-m.gain(views, options[top.index]), estimate{top.index, len(picks)})
		default:
			m.install(views, options[top.index])
			picks = append(picks, Pick{top.index, -key / watched})
		}
	}
	return picks
}

// Backhauls picks the access points that would gain most from a backhaul of so many Mbps.
func (m *Model) Backhauls(count int, mbps float64) []Pick {
	options := make([]option, len(m.visits))
	for ap, passes := range m.visits {
		options[ap] = option{passes, mbps}
	}
	return m.choose(options, count)
}
