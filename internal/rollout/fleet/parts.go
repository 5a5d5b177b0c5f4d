package fleet

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/rollout"
)

// parts are a term's jobs beside leading. Each uses only those before it.
type parts struct {
	titles     *catalogueReader
	bulletins  *bulletins
	archive    *archive
	registry   *registry
	learning   *learning
	geography  *geography
	passengers *passengers
	billing    *billing
	salvage    *salvage
	planInputs *planInputs
	planner    *planner
	commands   *commands
	downList   *downList
	surveyor   *surveyor
	events     *events
	devices    *devices
	viewing    *viewingTime
}

func newParts(of *term, from *records) (p parts) {
	p.titles = &catalogueReader{tenure: of.tenure, reading: newRefresher[*catalogue]()}
	p.bulletins = newBulletins(of)
	p.archive = newArchive(of.tenure, from)
	p.registry = &registry{tenure: of.tenure, archive: p.archive}
	p.learning = &learning{tenure: of.tenure, archive: p.archive, learner: newLearner()}
	p.geography = &geography{tenure: of.tenure, archive: p.archive, registry: p.registry, learning: p.learning}
	p.passengers = newPassengers(of.node)
	p.billing = newBilling(of.tenure, from.allowance)
	p.salvage = &salvage{tenure: of.tenure, archive: p.archive, learning: p.learning, billing: p.billing}
	p.planInputs = &planInputs{tenure: of.tenure, learning: p.learning}
	p.planner = &planner{tenure: of.tenure, inputs: p.planInputs, archive: p.archive}
	p.commands = &commands{tenure: of.tenure, term: of, archive: p.archive}
	p.downList = &downList{term: of}
	p.surveyor = &surveyor{tenure: of.tenure, term: of, archive: p.archive, downList: p.downList, taking: newRefresher[*survey]()}
	p.events = &events{tenure: of.tenure, term: of, calendar: from.calendar}
	p.devices = &devices{registerSaver: newRegisterSaver(of.tenure), surveyor: p.surveyor, settings: newSettingsDesk(of.tenure)}
	p.viewing = &viewingTime{
		tenure: of.tenure, archive: p.archive, salvage: p.salvage, billing: p.billing,
		overclaims: &p.passengers.overclaims,
	}
	return p
}

func (t *term) currentRoster() *roster {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.roster
}

func (t *term) currentCatalogue() *catalogue {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.catalogue
}

func (t *term) currentSnapshot() *rollout.Snapshot {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.leader.Snapshot()
}

func (t *term) setRoster(next *roster) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.roster = next
	t.decisions.Add(1)
	t.leader.SetDisks(next.disks())
	t.leader.SetFleet(len(next.members), next.retired())
}

func (t *term) setCatalogue(c *catalogue) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.catalogue = c
	t.decisions.Add(1)
	t.leader.SetCatalogue(now(), c.digest, t.held)
	t.leader.SetRepublished(c.republished)
	t.leader.SetPurged(func(id chunk.TrackID) bool { return c.tracks[id].title == nil && t.node.host.Purged(id) })
}

func (t *term) setHeld(held bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = held
	t.decisions.Add(1)
	t.leader.SetCatalogue(now(), t.catalogue.digest, held)
}
