package rollout

// knowledge is what a leader has been told of the cluster, and what it makes of each access point. It decides nothing.
type knowledge struct {
	Config
	snapshot *Snapshot
	members  members
	census   census

	registered, retired int
	catalogue           uint64
	held                bool
	purges              purges
	republished         republished
	notices             Notices
	// idleBasis is a basis for which there was nothing to place.
	idleBasis *Basis
}

// Expect gives an access point the time to reach a new leader, which those of its placements have anyway. Call it
// before the first Step, for each that has ever connected.
func (k *knowledge) Expect(now float64, ap int32) {
	k.members.grow(int(ap) + 1)
	k.members.all[ap].silentAt, k.members.all[ap].doubtedAt = now, now
}

// Down lists, in rising order, the access points that have been lost. Save it for the next leader's RecallDown.
func (k *knowledge) Down() (aps []int32) {
	for ap := range k.members.all {
		if m := &k.members.all[ap]; m.IsDown() && m.silentAt != 0 {
			aps = append(aps, int32(ap))
		}
	}
	return aps
}

// RecallDown takes the last leader's Down, after SetFleet and before the first Summary.
func (k *knowledge) RecallDown(aps []int32) {
	for ap := range k.members.all {
		k.members.all[ap].WasDown = listed(aps, int32(ap))
	}
}

// SetFleet gives the number of access points that were ever registered, and the retired ones.
func (k *knowledge) SetFleet(registered int, retired []int32) {
	k.members.grow(registered)
	k.registered, k.retired = registered, len(retired)
	k.census.stale = true
	for ap := range k.members.all {
		k.members.all[ap].retired = false
	}
	for _, ap := range retired {
		k.members.all[ap].retired = true
	}
}

// Snapshot gives the last committed state.
func (k *knowledge) Snapshot() *Snapshot { return k.snapshot }

// inEra reports whether the newest placement was numbered since the last restore.
func (k *knowledge) inEra() bool {
	return k.snapshot.Newest() == nil || k.snapshot.Newest().Number.Era >= k.Era
}
