package drill

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sort"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/tablet"
)

// leaveAhead cuts a link a little before the vehicle leaves range, since a tablet on a busy machine
// reads the clock a little after its last byte.
const leaveAhead = 20 * time.Millisecond

var errDark = errors.New("the access point has no power")

// airwaves is the tablets' end of every radio and cellular link.
type airwaves struct {
	city      *scenario.City
	scale     shape.Scale
	districts []*shape.Pipe
	// originOutages are the times for which the scenario takes the origin nodes' power, by address.
	originOutages map[string][]shape.Outage

	mu     sync.Mutex
	radios []radio
}

// A radio is an access point's, as tablets know it.
type radio struct {
	// dark is nil while it has power, and otherwise closed when that returns.
	dark chan struct{}
	// outages are the times for which the scenario takes its power.
	outages []shape.Outage
	// total is its capacity, where the access point's own process doesn't see to that.
	total *shape.Pipe
	// joined holds the links to it that have not ended.
	joined map[*shape.Link]struct{}
}

// newAirwaves is for one of several parts of a drill that have an equal share of the vehicles, and so
// of each district's cellular capacity.
func newAirwaves(city *scenario.City, parts int) *airwaves {
	a := &airwaves{city: city, scale: shape.Scale(city.ChunkBytes), radios: make([]radio, len(city.APs))}
	a.originOutages = map[string][]shape.Outage{}
	for range city.Districts {
		a.districts = append(a.districts, a.pipe(city.CellularDistrictMbps/float64(parts)))
	}
	for i := range a.radios {
		a.radios[i].joined = map[*shape.Link]struct{}{}
	}
	return a
}

func (a *airwaves) pipe(mbps float64) *shape.Pipe {
	return shape.NewPipe(a.scale, scenario.BytesPerSecond(mbps))
}

// setDark takes an access point off the air, or puts it back. Tablets that had joined it are told
// nothing: it just falls silent.
func (a *airwaves) setDark(ap int32, dark bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	r := &a.radios[ap]
	switch {
	case dark && r.dark == nil:
		r.dark = make(chan struct{})
		for link := range r.joined {
			link.Silence(shape.Everywhere, true)
		}
	case !dark && r.dark != nil:
		close(r.dark)
		r.dark = nil
		for link := range r.joined {
			link.Cut()
		}
	}
}

// join waits for an access point to have power, and for the time that joining takes. The link ends
// with ctx.
func (a *airwaves) join(ctx context.Context, pass cluster.Pass, onControl func(shape.Control)) (tablet.Link, error) {
	ap := pass.Contact.AP
	r := &a.radios[ap]
	a.mu.Lock()
	dark := r.dark
	a.mu.Unlock()
	if dark != nil {
		select {
		case <-dark:
		case <-ctx.Done():
			return tablet.Link{}, errDark
		}
	}
	if !pause.For(ctx, duration(a.city.JoinS)) {
		return tablet.Link{}, context.Cause(ctx)
	}
	down := a.radioPipes(r, pass.Signal(&a.city.Physics))
	link := shape.NewLink(ctx, shape.Config{Scale: a.scale, LastResort: a.city.LastResortBytes(), RTT: duration(a.city.RadioRTTMs / 1000), Down: down, OnControl: onControl})
	a.mu.Lock()
	defer a.mu.Unlock()
	link.Silence(shape.Everywhere, r.dark != nil)
	if r.outages != nil {
		link.SetOutages(map[string][]shape.Outage{shape.Everywhere: r.outages})
	}
	r.joined[link] = struct{}{}
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(r.joined, link)
	})
	return tablet.Link{Dial: link.Dial, Wrap: func(next http.RoundTripper) http.RoundTripper { return over(link).Wrap(pass.Transport(next)) }}, nil
}

// radioPipes gives what a tablet's end of a radio link holds bytes back by.
func (a *airwaves) radioPipes(r *radio, signal shape.Signal) []*shape.Pipe {
	rate := scenario.BytesPerSecond(a.city.RadioLinkMbps)
	if r.total != nil {
		return []*shape.Pipe{shape.NewRadio(a.scale, rate).At(signal), r.total.At(signal)}
	}
	// The access point's process has shaped them. This only keeps a tablet that reads late from getting
	// them all at once. It charges no headers, so that such a tablet catches up.
	return []*shape.Pipe{shape.NewPipe(a.scale, rate/scenario.Payload).At(signal)}
}

func over(link *shape.Link) tablet.Link {
	return tablet.Link{Dial: link.Dial, Wrap: func(next http.RoundTripper) http.RoundTripper { return link.Transport(next, cluster.IsChunk) }}
}

// A controlSink hears of the control bytes that a tablet got from an access point, or with score.None over cellular.
type controlSink func(ap int32, c shape.Control)

func (sink controlSink) from(ap int32) func(shape.Control) {
	if sink == nil {
		return nil
	}
	return func(c shape.Control) { sink(ap, c) }
}

// equip gives a vehicle's way through the city, and its cellular link. The sink may be nil.
func (a *airwaves) equip(ctx context.Context, vehicle *scenario.Vehicle, zero time.Time, address func(ap int32) string, sink controlSink) (tablet.Replay, tablet.Link) {
	city := a.city
	modem := shape.NewModem(a.scale, scenario.BytesPerSecond(city.CellularLinkMbps)).At(func() float64 { return lastEntered(vehicle, zero).Cellular() })
	cellular := shape.NewLink(ctx, shape.Config{Scale: a.scale, LastResort: city.LastResortBytes(), RTT: duration(city.CellularRTTMs / 1000), OnControl: sink.from(score.None)})
	cellular.SetOutages(a.originOutages)
	enter := func(ap int32) { cellular.SetDown(modem, a.districts[city.APs[ap].District]) }
	enter(lastEntered(vehicle, zero).AP)
	replay := tablet.Replay{Start: zero, RouteKnown: vehicle.RouteKnown}
	for _, c := range vehicle.Contacts {
		replay.Stops = append(replay.Stops, tablet.Stop{AP: c.AP, Enter: duration(float64(c.Enter)), Leave: duration(float64(c.Leave)) - leaveAhead})
	}
	replay.Join = func(ctx context.Context, ap int32) (string, tablet.Link, error) {
		enter(ap)
		link, err := a.join(ctx, cluster.Pass{Zero: zero, Contact: lastEntered(vehicle, zero)}, sink.from(ap))
		return address(ap), link, err
	}
	return replay, over(cellular)
}

// lastEntered gives the contact that a vehicle last began, or else its first. One without any has
// full signal by the first access point.
func lastEntered(vehicle *scenario.Vehicle, zero time.Time) scenario.Contact {
	contacts, now := vehicle.Contacts, time.Since(zero).Seconds()
	if len(contacts) == 0 {
		return scenario.Contact{}
	}
	// Times are rounded on their way to a timer, which may then fire just before them.
	const rounding = 1e-6
	next := sort.Search(len(contacts), func(i int) bool { return float64(contacts[i].Enter) > now+rounding })
	return contacts[max(next-1, 0)]
}

// TabletConfig describes the tablet of a vehicle, with its radio and cellular links shaped. They
// end with ctx.
func (d *Drill) TabletConfig(ctx context.Context, vehicle *scenario.Vehicle) tablet.Config {
	return d.tabletConfig(ctx, vehicle, nil)
}

func (d *Drill) tabletConfig(ctx context.Context, vehicle *scenario.Vehicle, sink controlSink) tablet.Config {
	city := d.options.City
	replay, cellular := d.airwaves.equip(ctx, vehicle, d.Zero, func(ap int32) string { return d.Cluster.APs[ap].Address }, sink)
	config := tablet.Config{
		Bundle: d.Cluster.Bundle, Locator: replay, Physics: city.Physics, Shared: d.shared, Policy: d.options.Policy.Policy(),
		History: d.history.Record, Vehicle: experience.Name(vehicle.Name),
	}
	guess := cmp.Or(d.options.RadioGuess, 1)
	config.Physics.RadioAPMbps *= guess
	config.Physics.RadioLinkMbps *= guess
	if city.CellularLinkMbps > 0 && city.CellularDistrictMbps > 0 {
		config.Origins, config.Cellular = cluster.Addresses(slices.Concat(d.Cluster.Origins, d.Cluster.Servers)), cellular
	}
	return config
}
