package control

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/sim/score"
)

// laneKey names a lane alike in all links of a chain. Its lowest bit is set where the bytes are for
// the table that is already active, as in a repair.
type laneKey int32

func (a *accessPoint) keyOf(share *placement.Share, lane int32) laneKey {
	t := share.Table()
	key := laneKey(lane-t.FirstLane(len(t.Layers())-1, 0)) * 2
	if t.Digest() == a.whole.Table().Digest() {
		key++
	}
	return key
}

// plus gives the key of a later lane of the same share.
func (k laneKey) plus(lanes int32) laneKey { return k + 2*laneKey(lanes) }

// parcel is what an access point is to fill of one lane.
type parcel struct {
	key   laneKey
	feeds duty.Feeds
	// Of its size, required is for the share that is filled first, and the rest is ahead. got has
	// arrived, and granted is on its way.
	size, required, got, granted int64
	// lack is the lane's row of sources.lack.
	lack []uint16
	// If it is filled byValue, next is its next piece down to its cut. Its feeds have refused so many rounds.
	next     piece
	cut      placement.Cut
	refusals uint16
	byValue  bool
	// hasFeeds says that they have been looked up. Most lanes are not reached before the next order.
	hasFeeds bool
}

// transfer is a piece of a parcel, from one source.
type transfer struct {
	parcel    *parcel
	got, left int64
	// offered is what its source can send in this step.
	offered int64
	// leaves is the levels that are lacking after it, if its parcel is filled by value.
	leaves uint16
	// row has the bytes that are not yet logged.
	row score.Row
}

func (t *transfer) log(rows *score.Shard) {
	if t.row.Bytes > 0 {
		rows.Add(t.row)
	}
	t.row.Bytes = 0
}

// filling is the state of an access point's filling.
type filling struct {
	parcels []parcel
	// open has the parcels that are not all granted: those with required bytes, and then all.
	open      [2][]*parcel
	cursor    [2]int
	transfers []transfer
	// rising compares whole with ahead, if that is filled by value.
	rising *placement.Diff

	// missing is the required bytes that have not arrived, and holes what whole lacks of active.
	missing, holes int64
	// Of all parcelBytes, incoming has arrived. filled counts all that ever has.
	parcelBytes, incoming, filled int64
	ration                        holder.Ration
}

func (f *filling) parcel(key laneKey) *parcel {
	if i, ok := slices.BinarySearchFunc(f.parcels, key, func(p parcel, k laneKey) int { return cmp.Compare(p.key, k) }); ok {
		return &f.parcels[i]
	}
	return nil
}

func (a *accessPoint) setParcels(parcels []parcel) {
	unfinished := a.incoming < a.parcelBytes
	a.parcels = parcels
	a.missing, a.incoming = 0, 0
	a.parcelBytes = 0
	for i := range parcels {
		a.parcelBytes += parcels[i].size
		a.missing += max(parcels[i].required-parcels[i].got, 0)
		a.incoming += parcels[i].got
	}
	// Bytes that were filled ahead give way to those that are required now.
	for i := range parcels {
		pc := &parcels[i]
		evicted := max(min(a.used+a.incoming+a.missing-a.capacity, pc.got-pc.required), 0)
		pc.got, a.incoming = pc.got-evicted, a.incoming-evicted
		if evicted > 0 {
			pc.next = piece{}
		}
	}
	a.ration.Renew(a.missing, unfinished, a.urgent && a.pending != nil)
	a.reopen()
}

func (a *accessPoint) reopen() {
	a.open = [2][]*parcel{}
	for i := range a.parcels {
		pc := &a.parcels[i]
		if pc.byValue && pc.next.bytes == 0 {
			a.appraise(pc)
		}
		if pc.got+pc.granted < pc.required {
			a.open[0] = append(a.open[0], pc)
		}
		if max(pc.got+pc.granted, pc.required) < pc.size {
			a.open[1] = append(a.open[1], pc)
		}
	}
	sortBy(a.open[0], (*parcel).depth)
	a.cursor = [2]int{}
	if a.rising == nil {
		sortBy(a.open[1], (*parcel).depth)
		return
	}
	sortBy(a.open[1], (*parcel).turn)
}

func (p *parcel) depth() int { return int(p.feeds.Depth) }

// sortBy is a stable sort that asks each parcel only once.
func sortBy(open []*parcel, key func(*parcel) int) {
	const placeBits = 24
	keys, unsorted := make([]int64, len(open)), slices.Clone(open)
	for i, pc := range open {
		keys[i] = int64(key(pc))<<placeBits | int64(i)
	}
	slices.Sort(keys)
	for i, k := range keys {
		open[i] = unsorted[k&(1<<placeBits-1)]
	}
}

// room gives the bytes that the disk can yet be granted of a tier.
func (a *accessPoint) room(tier int) int64 {
	room := a.capacity - a.used - a.incoming
	for i := range a.transfers {
		room -= a.transfers[i].left + a.transfers[i].got
	}
	if tier > 0 {
		room -= a.missing + int64(holder.StagingRoom*float64(a.capacity))
	}
	return room
}

// unverified gives the required bytes that are yet to come. A transfer stands for several fills, so
// its whole chunks count before it ends.
func (a *accessPoint) unverified() int64 {
	missing := a.missing
	for i := range a.transfers {
		if t := &a.transfers[i]; t.parcel.got < t.parcel.required {
			missing -= t.got - t.got%a.plane.City.ChunkBytes
		}
	}
	return max(missing, min(a.missing, 1))
}

// fillable gives the bytes that its sources can send in this step.
func (a *accessPoint) fillable() (bytes int64) {
	for i := range a.transfers {
		t, share := &a.transfers[i], a.rate*a.plane.Step
		if t.row.From != score.Origin {
			share = a.plane.sources.uplinks[t.row.From].share
		}
		t.offered = min(t.left, int64(share))
		bytes += t.offered
	}
	return bytes
}

// carry moves the transfers on, side by side: each gets an equal part of the bytes, or what its
// source offers if that is less.
func (a *accessPoint) carry(from, to float64, bytes int64, rows *score.Shard) (fromOrigin int64) {
	if bytes == 0 {
		return 0
	}
	slices.SortStableFunc(a.transfers, func(x, y transfer) int { return cmp.Compare(x.offered, y.offered) })
	for i := range a.transfers {
		t := &a.transfers[i]
		n := min(bytes/int64(len(a.transfers)-i), t.offered)
		if n == 0 {
			continue
		}
		// A log spreads a row's bytes evenly, but viewers make a slow transfer's pace uneven.
		if to-t.row.Start > score.MaxRowSeconds {
			t.log(rows)
		}
		if t.row.Bytes == 0 {
			t.row.Start = from
		}
		if t.row.From == score.Origin {
			fromOrigin += n
		} else {
			a.plane.sources.uplinks[t.row.From].sent.Add(n)
			if size := a.plane.City.ChunkBytes; (t.got+n)/size > t.got/size || n == t.left {
				a.ration.Fed()
			}
		}
		t.row.End, t.row.Bytes = to, t.row.Bytes+n
		t.got, t.left, bytes = t.got+n, t.left-n, bytes-n
	}
	a.transfers = slices.DeleteFunc(a.transfers, func(t transfer) bool {
		if t.left == 0 {
			a.land(&t, rows)
		}
		return t.left == 0
	})
	return fromOrigin
}

// endTransfers cuts some transfers short.
func (a *accessPoint) endTransfers(rows *score.Shard, cut func(*transfer) bool) {
	before := len(a.transfers)
	a.transfers = slices.DeleteFunc(a.transfers, func(t transfer) bool {
		if !cut(&t) {
			return false
		}
		a.land(&t, rows)
		return true
	})
	if len(a.transfers) < before {
		a.reopen()
	}
}

// landAll cuts every transfer short. The parcels must then be set anew.
func (a *accessPoint) landAll(rows *score.Shard) {
	for i := range a.transfers {
		a.land(&a.transfers[i], rows)
	}
	a.transfers = nil
}

// land logs a transfer, and credits its parcel.
func (a *accessPoint) land(t *transfer, rows *score.Shard) {
	pc, bytes := t.parcel, t.got
	if t.row.From != score.Origin {
		a.plane.sources.uplinks[t.row.From].uploads.Add(-1)
	}
	required := min(max(pc.required-pc.got, 0), bytes)
	pc.granted -= bytes + t.left
	pc.got, a.incoming, a.missing = pc.got+bytes, a.incoming+bytes, a.missing-required
	if pc.byValue && t.left > 0 {
		a.appraise(pc)
	}
	if bytes == 0 {
		return
	}
	t.log(rows)
	switch {
	case !pc.byValue || pc.granted == 0:
		pc.lack[a.index] = pc.lacking()
	case t.left == 0:
		pc.lack[a.index] = min(pc.lack[a.index], t.leaves)
	}
	a.filled += bytes
	a.ration.Earn(bytes)
	a.news = a.news || required > 0 && a.missing == 0
	// One that refills its active share offers what it has gained, an eighth of its disk at a time.
	if required > 0 && a.pending == nil && (a.missing == 0 || a.holes-a.missing > a.capacity/8) {
		a.outdated = true
	}
}

// end gives the bytes of the parcel up to the end of a tier.
func (p *parcel) end(tier int) int64 {
	if tier == 0 {
		return p.required
	}
	return p.size
}

// parts is the number of steps in which peers see each tier of a parcel arrive.
const parts = 127

// lacking gives what has not arrived: in levels if it is filled by value, and else in parts of both tiers.
func (p *parcel) lacking() uint16 {
	switch {
	case p.got >= p.size:
		return 0
	case p.byValue:
		return p.next.from
	case p.got < p.required:
		return uint16(2*parts - p.got*parts/p.required)
	}
	return uint16(parts - (p.got-p.required)*parts/(p.size-p.required))
}

// heldBy gives the parcel's next bytes that a peer has, which lacks so much of its own.
func (p *parcel) heldBy(lacking uint16) int64 {
	switch {
	case p.byValue:
		return p.next.heldBy(lacking)
	case lacking > parts:
		return p.required*(2*parts-int64(lacking))/parts - p.got - p.granted
	}
	return p.size - (p.size-p.required)*int64(lacking)/parts - p.got - p.granted
}
