package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/scenario"
)

// holderStep is the time that a refusal costs a real holder here: a new connection's round trips.
const holderStep = 0.1

// holderTown is a town of real holders, chunk by chunk, under a Plane's origin. It has no viewers,
// and its disks take no time.
type holderTown struct {
	t     *testing.T
	plane *Plane
	sites []*holderSite
	// filled counts the bytes of whole chunks, and fromOrigin those of them that the origin sent.
	filled, fromOrigin int64
}

type holderSite struct {
	*holder.Holder
	rate        float64
	powered     bool
	fills       []*holderFill
	uploads     int
	heartbeatAt float64
}

type holderFill struct {
	holder.Fill
	left float64
	// refused is known at once, and told to the holder a step later.
	refused bool
}

func newHolderTown(t *testing.T, p *Plane) *holderTown {
	p.origin = newOrigin(p)
	town := &holderTown{t: t, plane: p}
	for i := range p.aps {
		a := &p.aps[i]
		h, err := holder.New(holder.Config{AP: a.index, Capacity: a.capacity}, nil, a.active.Chunks())
		require.NoError(t, err)
		town.sites = append(town.sites, &holderSite{Holder: h, rate: a.rate, powered: true})
	}
	return town
}

func (town *holderTown) apply(e scenario.Event) {
	switch e.Kind {
	case scenario.APDown:
		town.sites[e.Target].powered = false
	case scenario.Backhaul:
		town.sites[e.Target].rate = scenario.Payload * scenario.BytesPerSecond(e.Value)
	default:
		town.plane.apply(e)
	}
}

// step runs the town from now for holderStep.
func (town *holderTown) step(now float64) {
	town.plane.now = now
	for ap, s := range town.sites {
		town.plane.reports[ap] = report{}
		if s.powered {
			town.converse(ap, s)
			town.beginFills(s)
		}
	}
	town.plane.origin.think()
	town.carry()
	for _, s := range town.sites {
		s.fills = slices.DeleteFunc(s.fills, func(f *holderFill) bool { return town.ended(s, f) })
	}
}

// converse carries out an access point's order, and has it report when the daemon would.
func (town *holderTown) converse(ap int, s *holderSite) {
	p := town.plane
	desk := p.origin.desks[p.origin.nodeFor(ap)]
	order, ordered := desk.Order(int32(ap))
	if ordered {
		var lists []*placement.List
		for _, share := range s.Lacks(&order) {
			digest, err := placement.TableOf(share)
			require.NoError(town.t, err)
			list, err := desk.Snapshot().Table(digest).List(share)
			require.NoError(town.t, err)
			lists = append(lists, list)
		}
		require.NoError(town.t, s.Order(&order, lists...))
	}
	for _, due := s.Work(); due; _, due = s.Work() {
		s.Done(nil)
	}
	if ordered || p.now >= s.heartbeatAt {
		r := s.Report(int64(s.rate))
		r.Rate = int64(s.rate)
		p.reports[ap] = report{Report: r, sent: true}
		s.heartbeatAt = p.now + duty.HeartbeatSeconds
	}
}

func (town *holderTown) beginFills(s *holderSite) {
	for len(s.fills) < duty.MostFills {
		next, ok := s.NextFill(town.plane.now)
		if !ok {
			return
		}
		f := &holderFill{Fill: next, left: float64(next.Bytes)}
		if f.From != duty.Origin {
			peer := town.sites[f.From]
			f.refused = !peer.powered || !peer.Has(f.ID) || peer.uploads >= holder.MostUploads
			if !f.refused {
				peer.uploads++
			}
		}
		s.fills = append(s.fills, f)
	}
}

// carry shares each link equally among its fills. What one can't use is offered to the others again.
func (town *holderTown) carry() {
	const rounds = 4
	down, up := make([]float64, len(town.sites)), make([]float64, len(town.sites))
	for ap, s := range town.sites {
		if s.powered {
			down[ap], up[ap] = s.rate*holderStep, s.rate*holderStep
		}
	}
	for range rounds {
		type flow struct {
			*holderFill
			to int
		}
		var flows []flow
		receiving, sending := make([]float64, len(down)), make([]float64, len(up))
		for ap, s := range town.sites {
			for _, f := range s.fills {
				if f.refused || f.left <= 0 || down[ap] < 1 || f.From != duty.Origin && up[f.From] < 1 {
					continue
				}
				flows = append(flows, flow{f, ap})
				receiving[ap]++
				if f.From != duty.Origin {
					sending[f.From]++
				}
			}
		}
		downBefore, upBefore := slices.Clone(down), slices.Clone(up)
		for _, f := range flows {
			bytes := min(f.left, downBefore[f.to]/receiving[f.to])
			if f.From != duty.Origin {
				bytes = min(bytes, upBefore[f.From]/sending[f.From])
				up[f.From] -= bytes
			}
			f.left -= bytes
			down[f.to] -= bytes
		}
	}
}

// ended tells a holder of a fill that has ended, and reports whether it has.
func (town *holderTown) ended(s *holderSite, f *holderFill) bool {
	cut := !s.powered || f.From != duty.Origin && !town.sites[f.From].powered
	if !f.refused && !cut && f.left > 0 {
		return false
	}
	if !f.refused && f.From != duty.Origin {
		town.sites[f.From].uploads--
	}
	if f.refused || cut {
		s.Failed(town.plane.now+holderStep, f.Fill)
		return true
	}
	s.Stored(f.Fill)
	town.filled += f.Bytes
	if f.From == duty.Origin {
		town.fromOrigin += f.Bytes
	}
	if len(s.fills) == 1 {
		s.heartbeatAt = 0 // The end of the last fill is reported at once.
	}
	return true
}
