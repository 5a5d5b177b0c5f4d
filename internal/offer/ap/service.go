package ap

import (
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/recent"
	"velmora.example/roadside.git/internal/model/bidding"
)

const (
	// outcomeSpan is the seconds over which requests are counted. One viewer makes about 15 in that time.
	outcomeSpan = 60
	// inRangeSpan is the seconds over which tablets are averaged. It is several times the 8 s in
	// which a departure is noticed, so those that have gone unnoticed add little.
	inRangeSpan = 30
	// inRangePatience is the seconds after which the server has closed a connection that says nothing.
	inRangePatience = 120
)

// service counts what an operator is shown of an access point's passengers. The core's lock guards it.
type service struct {
	*core
	inRange     recent.Presence[bidding.Tablet]
	asked, late recent.Sum
	byBackhaul  recent.Sum
	// run and began say whose counters the origin is given.
	run   uint64
	began time.Time
}

func newService(c *core) *service {
	return &service{
		core:       c,
		run:        max(rand.Uint64(), 1),
		began:      time.Now(),
		inRange:    recent.NewPresence[bidding.Tablet](inRangeSpan, inRangePatience),
		asked:      recent.NewSum(outcomeSpan),
		late:       recent.NewSum(outcomeSpan),
		byBackhaul: recent.NewSum(outcomeSpan),
	}
}

// note counts a request that was served, or one that the links could not serve in time.
func (s *service) note(now float64, v bidding.Verdict) {
	switch v {
	case bidding.NotHeld, bidding.Malformed, bidding.OverQuota:
		return
	case bidding.BackhaulBusy:
		s.byBackhaul.Add(now, 1)
		s.late.Add(now, 1)
	case bidding.RadioBusy, bidding.NoBackhaul, bidding.NoRoom, bidding.Outbid:
		s.late.Add(now, 1)
	case bidding.Admitted:
	}
	s.asked.Add(now, 1)
}

// serviceAt needs the lock.
func (s *service) serviceAt(now float64) fleetapi.Service {
	radio, backhaul := s.scheduler.Use(now)
	// The scheduler counts the time for which it has granted the link, also to a pull that gets nothing.
	backhaul = min(backhaul, s.arrived.Rate(now)/max(s.outlook.gauge.Backhaul().Rate, 1))
	hit := s.metrics.placed.Load()
	return fleetapi.Service{
		Tablets: float32(s.inRange.Mean(now)), Asked: float32(s.asked.Total(now)), Late: float32(s.late.Total(now)),
		Radio: float32(radio), Backhaul: float32(backhaul), Packets: s.backhaul.packets.limited(), Link: s.sources.Own,
		LateByBackhaul: float32(s.byBackhaul.Total(now)), Sent: hit + s.metrics.passed.Load(), Hit: hit,
		Run: s.run, Uptime: time.Since(s.began).Seconds(),
	}
}

func (s *service) noteOutcome(v bidding.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.note(s.now(), v)
}

// noteDeparture books a tablet's leaving at the time when it was last heard.
func (s *service) noteDeparture(tablet bidding.Tablet, heard time.Time) {
	at := heard.Sub(s.started).Seconds()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inRange.Leave(at, tablet)
	s.scheduler.Leave(at, tablet)
}
