package rollout

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

const (
	// A disk is worth a plan of its own once it has grown by grownShare, or shrunk by shrunkShare, which is half of what plans leave free.
	grownShare, shrunkShare = 0.1, 0.01
	// sizeSteps to each doubling keep any size to a thousandth, in two bytes.
	sizeSteps = 1024
)

// Disks holds the size of each access point's disk, rounded down.
type Disks []byte

// newDisks takes a negative size for an unknown one.
func newDisks(sizes []int64) (d Disks) {
	for _, size := range sizes {
		var steps float64
		if size >= 0 {
			steps = max(sizeSteps*math.Log2(float64(min(size, largestClaim))), 1)
		}
		d = binary.BigEndian.AppendUint16(d, uint16(steps))
	}
	return d
}

// disksFor gives those that a new plan is made for. It fills no disk that is down, so that one is still owed a plan for its size.
func (k *knowledge) disksFor(j *Job) Disks {
	sizes := slices.Clone(j.capacity)
	for ap, down := range j.down {
		if k.members.all[ap].retired {
			sizes[ap] = -1
		} else if down && k.resizing(int32(ap)) > 0 {
			sizes[ap] = k.plannedDisk(int32(ap))
		}
	}
	return newDisks(sizes)
}

// Of gives an access point's size, or 0 if it is unknown.
func (d Disks) Of(ap int32) int64 {
	if int(ap) >= len(d)/2 {
		return 0
	}
	steps := binary.BigEndian.Uint16(d[2*ap:])
	if steps == 0 {
		return 0
	}
	return int64(math.Exp2(float64(steps) / sizeSteps))
}

// resizedSince reports whether any disk has grown or shrunk by enough for a plan.
func (d Disks) resizedSince(before Disks) bool {
	for ap := range int32(len(d) / 2) {
		if resized(before.Of(ap), d.Of(ap)) != 0 {
			return true
		}
	}
	return false
}

// earlierDisks gives the disks that a plan of Earlier was made for. One that names none had those of the next.
func (s *State) earlierDisks(i int) Disks {
	for _, e := range slices.Backward(s.Earlier[:i+1]) {
		if len(e.Disks) > 0 {
			return e.Disks
		}
	}
	return s.Active.Disks
}

// SetDisks gives the size that each access point is registered with, or 0 for none.
func (k *knowledge) SetDisks(sizes []int64) {
	k.members.grow(len(sizes))
	for ap, size := range sizes {
		k.members.all[ap].registeredDisk = size
	}
	k.census.stale = true
}

// Disk gives the size that plans go by, which is the less of the registered one and the access point's own, or 0 if it is unknown.
func (k *knowledge) Disk(ap int32) int64 {
	if int(ap) >= len(k.members.all) {
		return 0
	}
	return max(k.disk(ap), 0)
}

// DiskDisagrees reports whether an access point says another size than it is registered with.
func (k *knowledge) DiskDisagrees(ap int32) bool {
	const rounding = 0.001
	if int(ap) >= len(k.members.all) {
		return false
	}
	m := &k.members.all[ap]
	if m.retired || m.Report == nil || m.registeredDisk == 0 {
		return false
	}
	return math.Abs(float64(m.Report.Capacity-m.registeredDisk)) > max(rounding*float64(m.registeredDisk), 1)
}

// disk gives an access point's size, or -1 if it is unknown. One that this leader has yet to hear is as it was.
func (k *knowledge) disk(ap int32) int64 {
	m := &k.members.all[ap]
	if m.Report != nil {
		return m.allowed(m.Report.Capacity)
	}
	if newest := cmp.Or(k.snapshot.State.Pending, k.snapshot.State.Active); newest != nil {
		return cmp.Or(m.allowed(newest.Disks.Of(ap)), -1)
	}
	return -1
}

// allowed gives the part of a claimed size that the registration allows.
func (m *member) allowed(claim int64) int64 {
	return min(claim, cmp.Or(m.registeredDisk, largestClaim))
}

// resizing compares an access point's disk with the one that the active plan was made for. It gives
// 1 if it has grown, -1 if it has shrunk, and 0 if neither is worth a plan.
func (k *knowledge) resizing(ap int32) int {
	m, active := &k.members.all[ap], k.snapshot.State.Active
	if active == nil || m.Report == nil {
		return 0
	}
	return resized(k.plannedDisk(ap), k.disk(ap))
}

func (k *knowledge) plannedDisk(ap int32) int64 {
	// An earlier release kept no sizes.
	return cmp.Or(k.snapshot.State.Active.Disks.Of(ap), k.members.all[ap].firstDisk)
}

func resized(was, is int64) int {
	least := grownShare
	if is < was {
		least = shrunkShare
	}
	if was <= 0 || math.Abs(float64(is-was)) <= max(least*float64(was), 1) {
		return 0
	}
	return cmp.Compare(is, was)
}
