package control

import (
	"log/slog"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
)

// stallSeconds without any filling, while the leader reports a problem, ends a run.
const stallSeconds = 900

// Figures says more about a run's repair or rollout than score.Control does.
type Figures struct {
	// KnownWithinS is the longest that the leader took to learn of an ap_down.
	KnownWithinS float64 `json:"known_within_s"`
	// LostBytes is the size of the shares that lost power.
	LostBytes int64 `json:"lost_bytes"`
	// GraceWaitS is the time for which repair only waited out the grace period.
	GraceWaitS float64 `json:"grace_wait_s"`
	// BackhaulLimitS is the time in which all live downlinks together, less what viewers took, could
	// carry the run's fill_bytes, less RestBytes. It counts from the first ap_down or the release, without GraceWaitS.
	BackhaulLimitS float64 `json:"backhaul_limit_s"`
	// SlowestS is the time that the most burdened access point's own downlink needed for its fill,
	// had viewers taken none of it.
	SlowestS float64 `json:"slowest_ap_s"`
	// DeferredBytes estimates what the release left to later idle hours, to keep its deadline.
	DeferredBytes int64 `json:"deferred_bytes"`
	// RestS is the time from the release until the last placement for that was active, and RestBytes the
	// part of fill_bytes from the first on.
	RestS     *float64 `json:"rest_s"`
	RestBytes int64    `json:"rest_bytes"`
	// BacklogBytes estimates what was still put off after the last step or chain of the run.
	BacklogBytes int64 `json:"backlog_bytes"`
	// IdleShare is the part of all live downlinks that carried nothing, from the release until its last copies were active.
	IdleShare float64 `json:"idle_backhaul_share"`
	// IdleWantingShare is the same for each access point only while it lacks any copy that it knows of, ahead or not.
	IdleWantingShare float64 `json:"idle_wanting_share"`
	// ReleaseMissShare is the expected placement miss share of the released catalogue, before any of it was placed.
	ReleaseMissShare float64 `json:"release_miss_share,omitempty"`
	// Placements lists those that became active.
	Placements []Rollout `json:"placements"`
}

// Rollout is one placement's way from pending to active.
type Rollout struct {
	Number    string         `json:"number"`
	Reason    rollout.Reason `json:"reason"`
	PreparedS float64        `json:"prepared_s"`
	ActiveS   float64        `json:"active_s"`
	// Bytes is what it needed beyond the placement before it. Superseding dropped GivenUpBytes of them.
	Bytes        int64 `json:"bytes"`
	GivenUpBytes int64 `json:"given_up_bytes"`
	// MissShare is the expected placement miss share, for a release and its rest.
	MissShare float64 `json:"miss_share,omitempty"`
}

// meter follows a run for its figures.
type meter struct {
	Figures
	// downAt has the access points whose loss the leader has yet to learn of.
	downAt map[int32]float64
	// idle has, for each step outside the grace period, the bytes that viewers left of the downlinks.
	idle                []float64
	begun               bool
	viewerBytes, filled int64
	filledAt            float64
	// resting says that a release's rest has begun.
	resting bool
	// releasedAt is when its last step before the deadline became active, and complete says that its rest is active too.
	releasedAt float64
	complete   bool
	idleness   idleness
	// unchained is the last active placement that was not in the middle of a chain, or nil for the first.
	unchained *placement.Placement
}

func (m *meter) lost(a *accessPoint, at float64) {
	if m.downAt == nil {
		m.downAt = map[int32]float64{}
	}
	m.downAt[a.index], m.LostBytes = at, m.LostBytes+a.plane.diffs.bytes(nil, a.whole)
}

func (m *meter) activated(p *Plane, prepared float64, s *rollout.Snapshot) {
	e, active := s.State.Active, s.Active.Placement
	placed := Rollout{Number: e.Record.Number.String(), Reason: e.Reason, PreparedS: prepared - epoch, ActiveS: p.now, Bytes: e.Bytes, GivenUpBytes: e.GivenUp.Bytes}
	if p.releasedAt() >= 0 && !e.Reason.Repair() && e.Basis.Catalogue == p.catalogue.digest {
		if m.ReleaseMissShare == 0 {
			m.ReleaseMissShare = p.known().judge(p.First)
		}
		placed.MissShare = p.known().judge(active)
		ended := !active.Table.InChain() && !e.MoreSteps
		m.complete = ended && e.Deferred == 0
		if ended && m.releasedAt == 0 {
			m.releasedAt = p.now
		}
	}
	m.Placements = append(m.Placements, placed)
	slog.Debug("activated", "placement", m.Placements[len(m.Placements)-1])
}

func (m *meter) committed(snapshot *rollout.Snapshot) {
	s := snapshot.State
	if !snapshot.Active.Table.InChain() {
		m.unchained, m.BacklogBytes = snapshot.Active.Placement, s.Active.Deferred
	}
	m.resting = m.resting || s.Pending != nil && s.Pending.Reason == rollout.ReasonRest
	if s.Active.Reason == rollout.ReasonRelease && !m.resting {
		m.DeferredBytes = s.Active.Deferred
	}
}

func (m *meter) stalled(now float64) bool { return now-m.filledAt > stallSeconds }

// step accounts for the step that has just ended.
func (m *meter) step(p *Plane) {
	var capacity float64
	var viewerBytes, filled int64
	for i := range p.aps {
		a := &p.aps[i]
		if viewerBytes, filled = viewerBytes+a.viewerBytes, filled+a.filled; a.powered {
			capacity += a.rate * p.Step
		}
	}
	m.begun = m.begun || slices.ContainsFunc(p.events, func(e scenario.Event) bool { return e.Kind == scenario.APDown || e.Kind == scenario.Release })
	if p.origin.inGrace {
		m.GraceWaitS += p.Step
	} else if m.begun {
		m.idle = append(m.idle, capacity-float64(viewerBytes-m.viewerBytes))
	}
	if p.releasedAt() >= 0 && !m.complete && !p.origin.settled {
		m.IdleShare, m.IdleWantingShare = m.idleness.step(p)
	}
	if filled > m.filled || m.filledAt == 0 {
		m.filledAt = p.now
	}
	if m.resting {
		m.RestBytes += filled - m.filled
	}
	m.viewerBytes, m.filled = viewerBytes, filled
	maps.DeleteFunc(m.downAt, func(ap int32, at float64) bool {
		if p.Dark(ap) {
			m.KnownWithinS = max(m.KnownWithinS, p.now-p.Step-at)
		}
		return p.Dark(ap) || p.aps[ap].powered
	})
}

// releasedAt gives the time of the release, or -1 until then.
func (p *Plane) releasedAt() float64 {
	release := slices.IndexFunc(p.events, func(e scenario.Event) bool { return e.Kind == scenario.Release })
	if release < 0 {
		return -1
	}
	return p.events[release].At
}

// Figures gives the figures of a finished run.
func (p *Plane) Figures() Figures {
	f, left := p.meter.Figures, float64(p.meter.filled-p.meter.RestBytes)
	for _, placed := range f.Placements {
		if placed.Reason == rollout.ReasonRest && p.releasedAt() >= 0 {
			f.RestS = new(placed.ActiveS - p.releasedAt())
		}
	}
	for _, idle := range p.meter.idle {
		if left > 0 {
			f.BackhaulLimitS, left = f.BackhaulLimitS+p.Step, left-idle
		}
	}
	for i := range p.aps {
		if a := &p.aps[i]; a.rate > 0 {
			f.SlowestS = max(f.SlowestS, float64(a.filled)/a.rate)
		}
	}
	return f
}
