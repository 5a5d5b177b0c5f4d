package control

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/memo"
	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/sim/score"
)

// deliverOrders brings each access point that can be reached up to the committed state.
func (p *Plane) deliverOrders(rows *score.Shard) {
	o, reachable := p.origin, p.origin.nodesUp() > 0
	p.forecast, p.newest = o.state.Active, o.state.Newest()
	var due, asked []*accessPoint
	for i := range p.aps {
		a := &p.aps[i]
		switch behind := a.seq != o.state.State.Seq; {
		case !a.powered:
		case !reachable || !a.connected():
			a.meetTablets(o.state.Active)
		case behind || a.outdated:
			due = append(due, a)
		case (o.asking || a.verified != nil) && !a.news:
			desk := o.desks[o.nodeFor(i)]
			if desk.Due(a.index) && desk.Snapshot().State.Seq == a.seq {
				if a.verified, a.news = nil, true; desk.Asked(a.index) && a.pending != nil {
					asked = append(asked, a)
				}
			}
		}
	}
	parallel.For(len(asked), func(i int) { asked[i].verified = asked[i].gained(asked[i].pending).Encode() })
	var changed []*accessPoint
	for i, taken := range parallel.Map(len(due), func(i int) taken { return due[i].take(o.state) }) {
		if taken.switched {
			p.record(history.Event{Kind: history.Switched, AP: due[i].index, Number: due[i].serving})
		}
		if taken.otherShares {
			changed = append(changed, due[i])
		}
	}
	p.changeShares(changed, rows)
}

// changeShares has access points fill for their new orders. Most orders of a repair change no share, and cost none of this.
func (p *Plane) changeShares(changed []*accessPoint, rows *score.Shard) {
	for _, a := range changed {
		a.landAll(rows)
		p.sources.publish(a, false)
	}
	parallel.For(len(changed), func(i int) { changed[i].changeShares(p.origin.state) })
	for _, a := range changed {
		p.sources.publish(a, true)
	}
	if len(changed) > len(p.aps)/2 {
		p.diffs.forget(p.origin.state)
	}
}

// meetTablets is all the news that an access point gets without its backhaul. It goes on serving if
// the record that tablets carry names a share that it has.
func (a *accessPoint) meetTablets(active *rollout.Layout) {
	switch named := active.Share(a.index).Digest(); {
	case a.serving == active.Number || named == a.active.Digest():
	case named == digestOf(a.pending) && a.missing == 0 && !a.damaged:
		a.offer(a.plane.now, a.pending)
	default:
		a.offer(a.plane.now, a.whole.Table().Empty())
	}
}

// shares are those that an order names. pending and ahead may be nil.
type shares struct{ active, pending, ahead *placement.Share }

func (s shares) digests() [3]placement.Digest {
	return [...]placement.Digest{s.active.Digest(), digestOf(s.pending), digestOf(s.ahead)}
}

func (a *accessPoint) sharesIn(s *rollout.Snapshot) shares {
	ordered := shares{active: s.Active.Share(a.index), ahead: s.Newest().Ahead(a.index)}
	if a.plane.SkipRest && s.Newest().Rises() && !cmp.Or(s.State.Pending, s.State.Active).MoreSteps {
		ordered.ahead = nil
	}
	if s.Pending != nil && s.Pending.Requires(a.index) {
		ordered.pending = s.Pending.Share(a.index)
	}
	return ordered
}

// taken is what an order has meant to an access point.
type taken struct{ switched, otherShares bool }

// take carries out an order, but for any change of shares.
func (a *accessPoint) take(s *rollout.Snapshot) taken {
	a.receive(s)
	refills := a.pending == nil && a.whole != a.active
	t := taken{switched: a.serving != s.Active.Number, otherShares: a.outdated || refills || a.sharesIn(s).digests() != a.digests()}
	a.seq, a.serving = s.State.Seq, s.Active.Number
	a.urgent = s.Pending != nil && s.Pending.Requires(a.index) && s.State.Pending.Urgent(a.index)
	a.pressed = s.Pressed(a.index)
	a.verified, a.news = nil, true
	if !t.otherShares {
		a.offer(a.plane.now, a.whole)
	}
	return t
}

func (a *accessPoint) changeShares(s *rollout.Snapshot) {
	ordered := a.sharesIn(s)
	if ordered.active.Digest() != a.active.Digest() || a.pending == nil && a.whole != a.active {
		a.keep(ordered.active)
	}
	a.offer(a.plane.now, a.whole)
	a.pending, a.ahead = ordered.pending, ordered.ahead
	a.review(s)
	a.outdated, a.damaged = false, false
}

// keep makes a share the active one, and takes the bytes that it uses out of their parcels.
func (a *accessPoint) keep(share *placement.Share) {
	whole := share
	if share.Digest() != a.wanted().Digest() || a.missing > 0 || a.damaged {
		whole = a.gained(share)
	}
	if whole.Digest() == a.wanted().Digest() && !a.damaged {
		for i := range a.parcels {
			a.parcels[i].got -= min(a.parcels[i].required, a.parcels[i].got)
		}
	} else {
		a.plane.diffs.byLane(a.whole, whole, func(lane int32, bytes int64) {
			if pc := a.parcel(a.keyOf(whole, lane)); pc != nil {
				pc.got -= min(bytes, pc.got)
			}
		})
	}
	a.active = share
	a.hold(whole)
}

// wanted gives the share whose bytes are filled first.
func (a *accessPoint) wanted() *placement.Share { return cmp.Or(a.pending, a.active) }

// fewGaps are listed as they are. Raising the cut-offs, as a holder does, takes a walk of the whole share.
// After a step that would change nothing, since the next one goes by the planned cut-offs.
const fewGaps = 500

// gained gives the part of a share that the access point holds, taking each parcel's bytes to be
// its first chunks.
func (a *accessPoint) gained(share *placement.Share) *placement.Share {
	var lacked []chunk.ID
	spent := map[*parcel]int64{}
	for _, t := range a.transfers {
		spent[t.parcel] -= t.got
	}
	ids := a.plane.diffs.between(a.whole.Table(), share.Table()).Minus(a.whole, share)
	slices.SortFunc(ids, placement.CompareIDs)
	for _, id := range ids {
		lane, _ := share.Table().Locate(id)
		pc := a.parcel(a.keyOf(share, lane))
		if spent[pc] += share.Table().Entry(id.Track).Bytes; pc == nil || spent[pc] > pc.got {
			lacked = append(lacked, id)
		}
	}
	gained := share.Without(lacked)
	if len(lacked) > fewGaps && a.rising == nil {
		return share.Restrict(gained.Has)
	}
	return gained
}

// review works out the parcels afresh. Bytes that no share wants any more are collected.
func (a *accessPoint) review(s *rollout.Snapshot) {
	a.holes, a.rising = a.plane.diffs.bytes(a.whole, a.active), nil
	from := s.Active
	if a.pending != nil {
		from = s.Pending
	}
	required, ahead := a.lacks(a.wanted()), []laneBytes(nil)
	if a.ahead != nil {
		ahead = a.lacks(a.ahead)
		if s.Newest().Rises() {
			a.rising = a.plane.diffs.between(a.whole.Table(), a.ahead.Table())
		}
	}
	parcels := a.parcelsOf(required, ahead, from)
	for i := range parcels {
		if pc := &parcels[i]; !pc.hasFeeds && a.rising == nil {
			pc.feeds = s.Newest().Feeds(a.index, a.ahead, pc.cut.Lane())
		}
	}
	carryOver(a.parcels, parcels)
	if a.used == 0 {
		a.used = a.plane.diffs.bytes(nil, a.whole)
	}
	a.setParcels(parcels)
}

// parcelsOf merges what the wanted share of a placement lacks with what is lacking ahead.
func (a *accessPoint) parcelsOf(required, ahead []laneBytes, from *rollout.Layout) []parcel {
	parcels := make([]parcel, 0, max(len(required), len(ahead))+min(len(required), len(ahead))/8)
	var reach []placement.Cut
	var firstAhead laneKey
	if a.ahead != nil {
		reach, firstAhead = a.ahead.Reach(), a.keyOf(a.ahead, 0)
	}
	addAhead := func(upTo laneKey) {
		for ; len(ahead) > 0 && firstAhead.plus(ahead[0].lane) <= upTo; ahead = ahead[1:] {
			for reach[0].Lane() < ahead[0].lane {
				reach = reach[1:]
			}
			parcels = append(parcels, parcel{key: firstAhead.plus(ahead[0].lane), size: ahead[0].bytes, cut: reach[0], byValue: a.rising != nil})
		}
	}
	first := a.keyOf(a.wanted(), 0)
	for _, lack := range required {
		key := first.plus(lack.lane)
		addAhead(key)
		if len(parcels) == 0 || parcels[len(parcels)-1].key != key {
			cut := a.wanted().Reach()[a.wanted().ReachOf(lack.lane)]
			parcels = append(parcels, parcel{key: key, cut: cut, byValue: a.rising != nil && first == firstAhead})
		}
		pc := &parcels[len(parcels)-1]
		pc.size, pc.required = max(pc.size, lack.bytes), lack.bytes
		pc.feeds, pc.hasFeeds = from.Feeds(a.index, a.wanted(), lack.lane), true
	}
	addAhead(math.MaxInt32)
	return parcels
}

// carryOver gives each parcel what has arrived of its forerunner.
func carryOver(old, parcels []parcel) {
	for i := range parcels {
		pc := &parcels[i]
		for len(old) > 0 && old[0].key < pc.key {
			old = old[1:]
		}
		if len(old) == 0 || old[0].key != pc.key {
			continue
		}
		pc.got = min(old[0].got, pc.size)
		if old[0].size == pc.size && old[0].required == pc.required {
			pc.next = old[0].next
		}
	}
}

// laneBytes is so many bytes of one lane.
type laneBytes struct {
	lane  int32
	bytes int64
}

// comparison is what one share has beyond another.
type comparison struct {
	have, want placement.Digest
	lanes      []laneBytes
}

// keptComparisons is enough for a link, the chain's end and a round of repair, which take turns all night.
const keptComparisons = 3

// lacks gives the bytes of a share that are not in whole.
func (a *accessPoint) lacks(share *placement.Share) []laneBytes {
	c := comparison{have: a.whole.Digest(), want: share.Digest()}
	if c.have == c.want {
		return nil
	}
	known := slices.IndexFunc(a.compared, func(old comparison) bool { return old.have == c.have && old.want == c.want })
	if known >= 0 {
		c = a.compared[known]
		a.compared = slices.Delete(a.compared, known, known+1)
	} else {
		a.plane.diffs.byLane(a.whole, share, func(lane int32, bytes int64) { c.lanes = append(c.lanes, laneBytes{lane, bytes}) })
	}
	a.compared = slices.Insert(a.compared[:min(len(a.compared), keptComparisons-1)], 0, c)
	return c.lanes
}

// diffs measures shares against each other. It is safe for concurrent use.
type diffs struct {
	byTables memo.Map[[2]placement.Digest, *placement.Diff]
}

// byLane visits the bytes that want has and have, which may be nil, lacks.
func (d *diffs) byLane(have, want *placement.Share, visit func(lane int32, bytes int64)) {
	if digestOf(have) != want.Digest() {
		d.between(cmp.Or(have, want).Table(), want.Table()).ByLane(have, want, visit)
	}
}

func (d *diffs) between(from, to *placement.Table) *placement.Diff {
	return d.byTables.Get([2]placement.Digest{from.Digest(), to.Digest()}, func() *placement.Diff { return placement.NewDiff(from, to, nil) })
}

func (d *diffs) bytes(have, want *placement.Share) (sum int64) {
	d.byLane(have, want, func(_ int32, bytes int64) { sum += bytes })
	return sum
}

// forget drops the comparisons of tables that a snapshot has no more.
func (d *diffs) forget(s *rollout.Snapshot) {
	d.byTables.Forget(func(tables [2]placement.Digest) bool {
		return tables[0] != s.Active.Table.Digest() || s.Table(tables[1]) == nil
	})
}
