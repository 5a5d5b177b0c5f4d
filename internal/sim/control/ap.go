package control

import (
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// loadSeconds is the time over which an access point averages what viewers take of its backhaul.
const loadSeconds = 300

// accessPoint stands in for a holder and its disk.
type accessPoint struct {
	plane    *Plane
	index    int32
	capacity int64
	// rate is that of each direction of its backhaul, less the packets' headers.
	rate    float64
	powered bool
	// quietUntil ends the step in which its power or backhaul changed. Nothing is filled in that one.
	quietUntil float64

	// The last order.
	incarnation uint64
	seq         duty.Seq
	serving     placement.Number
	shares
	urgent, pressed bool
	verified        []byte
	// outdated says that its parcels must be worked out again, damaged that this is because it lost
	// copies, and news that a report is due.
	outdated, damaged, news bool
	heartbeatAt             float64
	inbox

	// whole is the part of active that it holds, and used the size of that, or 0 until it is needed.
	whole *placement.Share
	used  int64
	// offered is whole, or nothing while tablets work under a placement that it doesn't have.
	offered *placement.Share
	version uint64
	offers  []offer

	filling
	// compared has its latest comparisons, the newest first.
	compared []comparison

	// viewerRate is the recent mean, as of viewersAt, and viewerBytes the sum.
	viewerRate, viewersAt float64
	viewerBytes           int64
}

// offer is what an audited access point offered from a time on.
type offer struct {
	from  float64
	share *placement.Share
}

func (a *accessPoint) init(p *Plane, index int32) {
	site, share := &p.City.APs[index], p.First.Share(index)
	*a = accessPoint{
		plane: p, index: index, capacity: int64(site.StorageGB * 1e9), rate: scenario.Payload * scenario.BytesPerSecond(site.BackhaulMbps), powered: true,
		seq: firstSeq, serving: p.First.Number, shares: shares{active: share}, whole: share,
	}
	a.offer(0, share)
}

func (a *accessPoint) connected() bool { return a.powered && a.rate > 0 && a.plane.now >= a.quietUntil }

func (a *accessPoint) offer(at float64, share *placement.Share) {
	if a.offered != nil && a.offered.Digest() == share.Digest() {
		return
	}
	a.offered = share
	a.version++
	if score.Audited(a.plane.City.Row(a.index)) {
		a.offers = append(a.offers, offer{at, share})
	}
}

// hold says what it has of its active share.
func (a *accessPoint) hold(whole *placement.Share) {
	a.whole, a.used = whole, 0
	a.offer(a.plane.now, whole)
}

func (a *accessPoint) apply(e scenario.Event) {
	switch e.Kind {
	case scenario.APDown:
		if a.powered {
			a.plane.meter.lost(a, e.At)
		}
		a.powered = false
	case scenario.APUp:
		a.powered = true
	case scenario.APWiped:
		a.powered, a.incarnation, a.outdated, a.damaged = true, a.incarnation+1, true, true
		for i := range a.parcels {
			a.parcels[i].got = 0
		}
		for i := range a.transfers {
			a.transfers[i].parcel.got -= a.transfers[i].got // They are about to be cut, and credited.
		}
		a.hold(a.whole.Table().Empty())
	case scenario.Backhaul:
		a.rate = scenario.Payload * scenario.BytesPerSecond(e.Value)
	case scenario.Corrupt:
		// It finds the damage at once. A real one does when it next reads the chunk, and sends none of it.
		chunks := slices.Collect(a.whole.Chunks())
		random := rand.New(rand.NewPCG(uint64(a.index), math.Float64bits(e.At)))
		random.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
		a.hold(a.whole.Without(chunks[:min(int(e.Value), len(chunks))]))
		a.outdated, a.damaged = true, true
		return
	default:
	}
	a.quietUntil, a.news = a.plane.now+a.plane.Step, true
}

func (a *accessPoint) viewers(now float64, bytes int64) {
	a.viewerRate = a.viewerRate*math.Exp((a.viewersAt-now)/loadSeconds) + float64(bytes)/loadSeconds
	a.viewersAt, a.viewerBytes = now, a.viewerBytes+bytes
}

func digestOf(s *placement.Share) placement.Digest {
	if s == nil {
		return placement.Digest{}
	}
	return s.Digest()
}

func (a *accessPoint) report() duty.Report {
	a.viewers(a.plane.now, 0)
	floor := serve.FillFloor
	if a.missing > 0 && !a.urgent { // Viewers have then left it its floor, whatever that is.
		floor = serve.LeastFloor
	}
	r := duty.Report{
		Incarnation: a.incarnation, Seq: a.seq, Serving: a.serving, Active: digestOf(a.active), Pending: digestOf(a.pending),
		ActiveMissing: a.holes, Filled: a.filled, Capacity: a.capacity, Idle: int64(max(a.rate-a.viewerRate, a.rate*floor)), Verified: a.verified,
		Rate:         int64(a.rate),
		TakesPatches: true,
	}
	if a.pending == nil {
		r.ActiveMissing = a.unverified()
	} else {
		r.PendingMissing = a.unverified()
	}
	r.Behind = slices.ContainsFunc(a.parcels, parcel.behind)
	if a.ahead != nil {
		r.AheadMissing = max(a.parcelBytes-a.incoming, 0)
	}
	return r
}

// behind reports whether some of the bytes that are filled ahead have yet to arrive.
func (p parcel) behind() bool { return max(p.got, p.required) < p.size }

// audit writes a holds row for each time for which each copy was offered.
func (a *accessPoint) audit(rows *score.Shard) {
	if len(a.offers) == 0 {
		return
	}
	p := a.plane
	offers := append(a.offers, offer{p.now, a.whole.Table().Empty()})
	var since []float64 // A new one for each track would be 0.3 GB for each disk.
	for _, track := range p.catalogue.tracks {
		title, rung := p.Title(track.ID)
		was, is := chunk.NewSet(track.Count), chunk.NewSet(track.Count)
		since = slices.Grow(since[:0], int(track.Count))[:track.Count]
		for _, o := range offers {
			o.share.Held(track.ID, is)
			for index := range was.All() {
				if !is.Has(index) {
					rows.Add(score.Row{Kind: score.Holds, AP: a.index, Title: title, Rendition: uint8(rung), Chunk: index, Start: since[index], End: o.from, Bytes: track.Bytes})
				}
			}
			for index := range is.All() {
				if !was.Has(index) {
					since[index] = o.from
				}
			}
			was, is = is, was
		}
	}
}
