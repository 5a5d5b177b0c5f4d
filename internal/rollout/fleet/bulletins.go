package fleet

import (
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

const bulletinBuildEvery = 2 * time.Second

// bulletins announces each access point's load and the price of cellular there, and which are dark.
type bulletins struct {
	term   *term
	tariff *tariff.Tariff
	latest atomic.Pointer[edition]
}

// An edition never changes. Before a term's first, the number is 0.
type edition struct {
	number   int64
	bulletin flow.Bulletin
	cellular fleetapi.Cellular
}

func newBulletins(of *term) *bulletins {
	b := &bulletins{term: of, tariff: tariff.New(of.node.CellularBudget)}
	b.latest.Store(&edition{cellular: cellularOf(of.node.CellularBudget, nil, nil)})
	return b
}

// build is a chore.
func (b *bulletins) build() error {
	bulletin, sites, notices := b.gather()
	b.tariff.Announce(now(), sites, bulletin)
	cellular := cellularOf(b.term.node.CellularBudget, sites, bulletin)
	for _, site := range sites {
		if notices.GoesDark(site.AP) {
			bulletin.SetDark(site.AP)
		}
	}
	b.latest.Store(&edition{number: time.Now().UnixNano(), bulletin: bulletin, cellular: cellular})
	return nil
}

// gather gives a bulletin with only the dark sites, and the loads of the others.
func (b *bulletins) gather() (flow.Bulletin, []tariff.Site, rollout.Notices) {
	b.term.mu.Lock()
	defer b.term.mu.Unlock()
	v := b.term.view()
	members := v.roster.members
	bulletin, sites := flow.NewBulletin(len(members)), make([]tariff.Site, 0, len(members))
	for ap := range int32(len(members)) {
		m, last := v.leader.Member(ap), v.beats.of(ap)
		if m.Health != rollout.Down && last.heard {
			sites = append(sites, tariff.Site{AP: ap, District: members[ap].District, Load: last.load.Load})
		} else if m.Health == rollout.Down && v.health(ap, m) != fleetapi.HealthNew {
			bulletin.SetDark(ap)
		}
	}
	return bulletin, sites, v.notices
}
