package plan

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/placement"
)

// A chunk that few vehicles would pass is worth no copy by the road, or only a few at the busiest sites. But
// it is still watched, and relayed. So a lane that has too few copies on quiet disks, whose uplinks are idle,
// gets relay copies there. journal/neighbours.md has the trials.
const (
	// relayShare is the most of all disks that they take.
	relayShare = 0.05
	// The middle rungs are worth little by the road, but rare titles are relayed in them as often as in full. So their relay
	// copies may take middleShare in a city of setSites. That falls to nothing at middleFrom sites, where it costs picture. See journal/egress.md.
	middleShare, middleFrom = 0.03, 2000
	// A lane is to have relayCopies on quiet disks. Each leaves out relayStep more levels of its lowest chunks than the last.
	relayCopies = 4
	relayStep   = levelsPerOctave
	// A larger city watches each chunk more, and its uplinks are no faster. So a lane has a set of those copies
	// for every setSites access points. journal/four-times.md has what that gains.
	setSites = 12_000
	// Without the origin, one chunk that nobody holds ends a view. So the first lifelines of the smallest rung
	// reach lifelineLead levels lower, which in a city is all of it.
	lifelines, lifelineLead = 3, 12 * levelsPerOctave
	// A small fleet has no room for those. It still has one copy of all of that rung, if that takes at most lifelineShare of its disks.
	lifelineShare = 0.1
	// A few uplinks can't carry a lane that much of the city is watching, as it does the early ones. So that rung has
	// crowdShare of the disks for more copies, which go to its lanes by their value.
	crowdShare = 0.01
	// Their hosts must have leastHosts of all disks, or they would have room for little else.
	leastHosts = 1.0 / 6
	// A plan goes out for their sake alone if it brings worthFreeing of the catalogue within the reach of all neighbours.
	worthFreeing = 0.05
	// quietPart of the hosts are quiet. A relay copy that is in place stays on the quietest stayPart.
	quietPart, stayPart = 0.75, 0.95
)

// relayPlan says where relay copies go.
type relayPlan struct {
	// level is the lowest that a lane's first one reaches, and middleLevel the same for the middle rungs.
	level, middleLevel int
	// sets is how many times a lane has each of them.
	sets int
	// wholeLifeline is set if the disks can afford a copy of all of the smallest rung.
	wholeLifeline bool
	// crowdCopies is how many more a lane of that rung then has, for each unit of its value.
	crowdCopies float64
	// quiet lists those sites, and busier has for each site the part of them all that have less traffic.
	quiet  []int32
	busier []float64
}

// relayHosts reports for each site whether relay copies may go there: to those that all others can dial, and whose uplinks
// are of use to them. If too few are so, a thin uplink will do, since it still sends a small rung without the origin.
func relayHosts(aps []AP) []bool {
	backhauls := make([]float64, len(aps))
	for i := range aps {
		backhauls[i] = aps[i].Backhaul
	}
	for _, needed := range []float64{neighbour.NeededByMost(backhauls), 0} {
		hosts, spare := make([]bool, len(aps)), 0.0
		for i, ap := range aps {
			hosts[i] = ap.Link.Dialable() && ap.Link.Gives(needed)
			spare -= leastHosts * float64(ap.Disk)
			if hosts[i] {
				spare += float64(ap.Disk)
			}
		}
		if spare >= 0 {
			return hosts
		}
	}
	return slices.Repeat([]bool{true}, len(aps))
}

// frees reports whether a plan gives hosts much that only other sites hold now. The miss share doesn't show that.
func (s *start) frees(next *placement.Placement) bool {
	hosts := relayHosts(s.in.APs)
	if !slices.Contains(hosts, false) {
		return false
	}
	return stranded(s.lanes, s.now.Planned, hosts)-stranded(s.model.lanes(next.Table), next.Planned, hosts) >= worthFreeing
}

// stranded gives the part of the catalogue that has copies, but none on a host.
func stranded(lanes []lane, shares []*placement.Share, hosts []bool) float64 {
	anywhere, hosted := make([]int64, len(lanes)), make([]int64, len(lanes))
	for ap, share := range shares {
		for _, c := range share.Cuts() {
			bytes := lanes[c.Lane()].bytes[c.Level()]
			anywhere[c.Lane()] = max(anywhere[c.Lane()], bytes)
			if hosts[ap] {
				hosted[c.Lane()] = max(hosted[c.Lane()], bytes)
			}
		}
	}
	var catalogue int64
	for l := range lanes {
		catalogue += lanes[l].bytes[1]
	}
	return float64(sum(anywhere)-sum(hosted)) / float64(max(catalogue, 1))
}

func newRelayPlan(lanes []lane, contacts []float64, capacity []int64, hosts []bool) *relayPlan {
	sets := max((len(capacity)+setSites/2)/setSites, 1)
	r := &relayPlan{sets: sets, busier: slices.Repeat([]float64{1}, len(capacity))}
	r.findLevels(lanes, sum(capacity)/int64(sets), len(capacity))
	r.sizeLifelines(lanes, float64(sum(capacity)))
	var sites []int32
	for ap, bytes := range capacity {
		if bytes > 0 && hosts[ap] {
			sites = append(sites, int32(ap))
		}
	}
	slices.SortStableFunc(sites, func(a, b int32) int { return cmp.Compare(contacts[a], contacts[b]) })
	for i, ap := range sites {
		r.busier[ap] = float64(i) / float64(len(sites))
		if r.busier[ap] < quietPart {
			r.quiet = append(r.quiet, ap)
		}
	}
	return r
}

func (r *relayPlan) sizeLifelines(lanes []lane, capacity float64) {
	var bytes, weighted float64
	for i := range lanes {
		l := &lanes[i]
		if l.smallest {
			bytes += float64(l.bytes[1])
			weighted += float64(l.bytes[1]) * float64(l.value[1])
		}
	}
	r.wholeLifeline = bytes <= lifelineShare*capacity
	if r.wholeLifeline && weighted > 0 {
		r.crowdCopies = crowdShare * capacity / weighted
	}
}

// cutOffs gives those of a lane's relay copies.
func (r *relayPlan) cutOffs(l *lane) (cutOffs []int) {
	if len(r.quiet) == 0 {
		return nil
	}
	level := r.level
	if l.middle {
		level = r.middleLevel
	}
	for n := range r.sets * relayCopies {
		cutOffs = append(cutOffs, relayCutOff(l, level, n/r.sets))
	}
	if l.smallest && r.wholeLifeline {
		whole := 1 + min(int(r.crowdCopies*float64(l.value[1])), len(r.quiet))
		cutOffs = append(slices.Repeat([]int{l.cutOff(1)}, whole), cutOffs[1:]...)
	}
	return slices.DeleteFunc(cutOffs, func(cutOff int) bool { return cutOff == levels })
}

// host gives the quiet site for a lane's n-th relay copy. The first few go round all sites in turn. Further ones
// would so fall on those of the next lanes, which are as crowded.
func (r *relayPlan) host(number, n int) int32 {
	usual := r.sets * relayCopies
	if n < usual {
		// Where the stride shares a factor with the number of sites, each round begins one site further on.
		rounds := gcd(usual, len(r.quiet))
		shift := number / (len(r.quiet) / rounds) % rounds
		return r.quiet[(number*usual+shift+n)%len(r.quiet)]
	}
	return r.quiet[uint64(draw.Seed(number).Item(n))%uint64(len(r.quiet))]
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// findLevels finds how low relay copies can reach, within their shares of the disks.
// Disks that can't hold the catalogue twice get none: they lack copies, not uplinks.
func (r *relayPlan) findLevels(lanes []lane, capacity int64, sites int) {
	var catalogue int64
	for l := range lanes {
		catalogue += lanes[l].bytes[1]
	}
	if capacity < 2*catalogue {
		r.level, r.middleLevel = levels+lifelineLead, levels+lifelineLead
		return
	}
	r.level = relayLevel(lanes, relayShare*float64(capacity), func(*lane) bool { return true })
	part := min(max(float64(sites-middleFrom)/(setSites-middleFrom), 0), 1)
	r.middleLevel = min(r.level, relayLevel(lanes, middleShare*part*float64(capacity), func(l *lane) bool { return l.middle }))
}

// relayLevel gives the lowest level at which the relay copies of the lanes that count fit in some room.
func relayLevel(lanes []lane, room float64, counts func(*lane) bool) int {
	return int(bisect(1, levels+lifelineLead, func(level float32) bool {
		var bytes int64
		for i := range lanes {
			l := &lanes[i]
			for n := 0; n < relayCopies && counts(l); n++ {
				bytes += l.bytes[relayCutOff(l, int(level), n)]
			}
		}
		return float64(bytes) <= room
	}))
}

// relayCutOff gives the cut-off of a lane's n-th relay copy, if first ones reach a level.
func relayCutOff(l *lane, level, n int) int {
	if l.smallest && n < lifelines {
		level -= lifelineLead
	}
	return l.cutOff(max(level+n*relayStep, 1))
}

// topUp adds to a lane's bids the relay copies that they lack.
func (r *relayPlan) topUp(number int, l *lane, bids []bid, inPlace []holder) []bid {
	var counted []int32
	for n, cutOff := range r.cutOffs(l) {
		at := slices.IndexFunc(bids, func(b bid) bool {
			return b.cutOff(0) <= cutOff && r.busier[b.ap] < quietPart && !slices.Contains(counted, b.ap)
		})
		if at >= 0 {
			counted, bids[at].pinned = append(counted, bids[at].ap), int16(cutOff)
			continue
		}
		host, found := r.kept(cutOff, inPlace, counted)
		if !found {
			host = holder{r.host(number, n), int16(cutOff)}
		}
		if !slices.Contains(counted, host.ap) {
			counted, bids = append(counted, host.ap), pinned(bids, host)
		}
	}
	return bids
}

// kept gives the quietest holder in place that reaches about as far as a cut-off.
func (r *relayPlan) kept(cutOff int, inPlace []holder, counted []int32) (best holder, found bool) {
	quietest := stayPart
	for _, h := range inPlace {
		if int(h.cutOff) <= cutOff+levelSlack && r.busier[h.ap] < quietest && !slices.Contains(counted, h.ap) {
			best, quietest = holder{h.ap, max(h.cutOff, int16(cutOff-levelSlack))}, r.busier[h.ap]
		}
	}
	return best, quietest < stayPart
}

// pinned gives the bids with one that holds its cut-off at any usual price.
func pinned(bids []bid, h holder) []bid {
	at := slices.IndexFunc(bids, func(b bid) bool { return b.ap == h.ap })
	if at < 0 {
		return append(bids, bid{ap: h.ap, keep: 2 * levels, fetch: 2 * levels, inPlace: noCutOff, pinned: h.cutOff})
	}
	bids[at].pinned = h.cutOff
	return bids
}
