package rollout

// Shifted gives the same state with each of its times so many seconds later.
func (s *State) Shifted(seconds float64) *State {
	shifted := *s
	shifted.Active, shifted.Pending, shifted.Earlier = s.Active.shifted(seconds), s.Pending.shifted(seconds), nil
	for i := range s.Earlier {
		shifted.Earlier = append(shifted.Earlier, *s.Earlier[i].shifted(seconds))
	}
	return &shifted
}

func (e *Entry) shifted(seconds float64) *Entry {
	if e == nil {
		return nil
	}
	shifted := *e
	shifted.Since += seconds
	shifted.Basis.At += seconds
	if e.LostSince != 0 {
		shifted.LostSince += seconds
	}
	if d := e.Deadline; d != nil {
		shifted.Deadline = &Deadline{At: d.At + seconds, FilledBy: d.FilledBy + seconds, Commanded: d.Commanded}
	}
	return &shifted
}

// takenOverAt gives a snapshot in which nothing has happened later than now. A clock that is behind the last
// leader's can't tell how long ago that was, so it goes on as if no time had passed.
func (s *Snapshot) takenOverAt(now float64) *Snapshot {
	latest := now
	for _, e := range []*Entry{s.State.Active, s.State.Pending} {
		if e != nil {
			latest = max(latest, e.Since, e.LostSince, e.Basis.At)
		}
	}
	if latest == now {
		return s
	}
	return &Snapshot{State: s.State.Shifted(now - latest), Active: s.Active, Pending: s.Pending}
}

// MayHaveSlept says that the machine may have been suspended until just now, which no steady clock shows.
func (l *Leader) MayHaveSlept(now float64) { l.members.doubtAll(l.members.ranAt, now) }
