//go:build linux

package outside

import (
	"fmt"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

type placements map[placement.Number]*placement.Placement

// placements judges offers against the placements that the origin signed.
func (j *judge) placements() {
	known := j.activations()
	for _, r := range j.Reports {
		j.lastActive[r.Active] = max(j.lastActive[r.Active], r.From)
	}
	earlier, unjudged := map[int][]offer{}, 0
	for _, o := range j.Offers {
		back := slices.ContainsFunc(earlier[o.AP], func(e offer) bool {
			return e.To < o.From && o.Number.Less(e.Number) && !j.suffered(apName(o.AP), span{e.From, o.To}, wiped, rolledBack) &&
				!j.suffered(apName(o.AP), span{0, o.To}, flipped)
		})
		j.check(onePlacement, "an access point with a sound disk never goes back", !back, o)
		earlier[o.AP] = append(earlier[o.AP], o)
		if p := known[o.Number]; o.Number.Less(o.Sent) || o.Number.IsZero() {
			j.check(onePlacement, "one that is behind the tablet gives it no placed copies", o.count() == 0, o)
		} else if p != nil {
			j.offer(o, p)
		} else {
			unjudged++
		}
	}
	for _, a := range j.Asks {
		if p := known[a.Number]; a.Placed && p != nil {
			j.check(onePlacement, "a placed chunk is of the placement that it names", !a.Number.Less(a.Sent) && p.Share(int32(a.AP)).Has(a.Chunk), a)
		}
		if a.Offered && !j.mayWithhold(a.ByPass, a.Chunk.Track, a.To) && !j.suffered(apName(a.AP), span{0, a.To}, flipped) {
			refused := slices.ContainsFunc([]string{"not-held", "no-backhaul", "backhaul-busy", "no-room"}, func(reason string) bool {
				return a.Verdict == reason || a.Outcome == reason
			})
			j.check(honestOffers, "an offered chunk is held", !refused, a)
		}
	}
	j.remarks = append(j.remarks, fmt.Sprintf("placements: %d; offers under one that could not be had: %d", len(known), unjudged))
	j.census(known)
	j.restarts()
}

func (o offer) count() (n int) {
	for _, set := range o.Placed {
		n += set.Len()
	}
	return n
}

func (j *judge) activations() placements {
	known, digests := placements{}, map[placement.Number]string{}
	for _, a := range j.Activations {
		digest, seen := digests[a.Number]
		j.check(onePlacement, "a number names one signed placement", a.Signed && (!seen || digest == a.Digest), a.Number, a.Digest)
		digests[a.Number] = a.Digest
		if p, err := placement.Decode(a.Blob); err == nil {
			known[a.Number] = p
		}
	}
	numbers := slices.SortedFunc(maps.Keys(digests), placement.Number.Compare)
	for i, number := range numbers {
		if p := known[number]; i > 0 && p != nil {
			j.check(onePlacement, "each placement succeeds the one before it", !p.Base.Less(numbers[i-1]), number, p.Base, numbers[i-1])
		}
	}
	return known
}

func (j *judge) offer(o offer, p *placement.Placement) {
	var surplus, lacking []chunk.ID
	for track, set := range o.Placed {
		for index := range max(titleChunks, 64*int32(len(set))) {
			id := chunk.ID{Track: track, Index: index}
			if due := p.Share(int32(o.AP)).Has(id); set.Has(index) && !due {
				surplus = append(surplus, id)
			} else if due && !set.Has(index) && !j.mayWithhold(o.ByPass, track, o.To) {
				lacking = append(lacking, id)
			}
		}
	}
	j.check(onePlacement, "an offer has only copies of the placement that it names", surplus == nil, o.span, o.AP, o.Number, surplus)
	if p.Requires(int32(o.AP)) && !j.damagedFor(o, p) {
		j.check(onePlacement, "every required copy is on offer while its placement is served", lacking == nil, o.span, o.AP, o.Number, lacking)
	}
}

// mayWithhold reports a track that no pass gets any more, since a purge may have taken its version. The operator still does.
func (j *judge) mayWithhold(byPass bool, track chunk.TrackID, at float64) bool {
	published, isKnown := j.tracks[track]
	return byPass && isKnown && purged(j.Changes, published.Title, published.Edition, at)
}

// damagedFor reports whether an access point's disk may have lost copies after it verified them for
// a placement. Flipped bits can lie unseen for any time. Other damage is of no account if it was
// over before the placement's base was active.
func (j *judge) damagedFor(o offer, p *placement.Placement) bool {
	since := 0.0
	for active, at := range j.lastActive {
		if active.Less(p.Base) {
			since = max(since, at)
		}
	}
	return j.suffered(apName(o.AP), span{0, o.To}, flipped) || j.suffered(apName(o.AP), span{since, o.To}, wiped, rolledBack)
}
