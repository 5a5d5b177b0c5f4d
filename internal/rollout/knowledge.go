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
