package holder

import "math"

const (
	// originAllowance is the share of its bytes that an access point may take from the origin, rather
	// than wait for its peers. It keeps a whole city's release under a fifth from the origin.
	originAllowance = 0.19
	// advance is the part of the allowance that is lent at the start, when no peer has anything. The
	// rest is earned by filling.
	advance = 0.1
	// PatienceSeconds is how long it waits for peers beyond that, if a placement needs the bytes.
	PatienceSeconds = 10
	// stepPatienceSeconds takes its place in a release's steps, where the quicker sites catch up with their feeds.
	// More leaves their backhauls idle, and less turns to the origin for an uplink that is only busy.
	stepPatienceSeconds = 2

	// missRun is the number of refusals in a row after which peers are left alone for a pause, which
	// doubles with each run: most refusals cost a TLS handshake at both ends. A shorter run turns to the
	// origin while other lanes still have willing feeds.
	missRun                       = 9
	pauseSeconds, maxPauseSeconds = 0.2, 3
)

// Ration decides when an access point may ask its peers for a fill, and when the origin. A Holder has
// one, and so has the simulator's stand-in for a holder.
type Ration struct {
	// allowance is the bytes that may yet come from the origin without waiting, and lent the advance so far.
	allowance, lent int64
	// misses counts the peers' refusals since any gave a chunk, the first of them at missingSince.
	misses                   int
	missingSince, pauseUntil float64
}

// Renew begins a placement that requires so many more bytes. While earlier filling is unfinished, the advance
// is not lent again: under steady failures a link is planned anew dozens of times, and that would add up.
// An urgent placement has its own advance all the same.
func (r *Ration) Renew(required int64, unfinished, urgent bool) {
	loan := int64(advance * originAllowance * float64(required))
	next := Ration{allowance: loan, lent: loan}
	if unfinished {
		carried := max(r.allowance, -r.lent) + max(loan-r.lent, 0)
		next.lent = max(loan, r.lent)
		next.allowance = min(carried, next.lent)
	}
	if urgent {
		next.allowance = max(next.allowance, loan)
	}
	*r = next
}

// PeersOpen reports whether peers may be asked now.
func (r *Ration) PeersOpen(now float64) bool { return now >= r.pauseUntil }

// InCredit reports whether any of the allowance is left.
func (r *Ration) InCredit() bool { return r.allowance > 0 }

// Patience gives how long a fill waits for its peers once the allowance is spent. Required says that it is not only ahead.
func Patience(required, inSteps bool) float64 {
	switch {
	case inSteps:
		return stepPatienceSeconds
	case required:
		return PatienceSeconds
	}
	return math.Inf(1)
}

// OriginOpen reports whether the origin may be asked for a chunk that the peers have refused.
func (r *Ration) OriginOpen(now, patience float64) bool {
	outOfPatience := r.misses > 0 && now-r.missingSince >= patience
	return r.InCredit() || outOfPatience
}

// Charge gives what bytes from the origin take of the allowance. Steps begin with the first copies of many chunks, which
// no feed could give. If those counted, nothing would be left for the lanes whose feeds lag, and the backhaul would idle.
//
// Of the feeds that were named, only some may be helpful. The origin stands in for the others without charge, since
// waiting for the few good uplinks to carry the whole fleet would leave its backhauls idle.
func Charge(bytes int64, helpful, named int, inSteps bool) int64 {
	switch {
	case named > 0:
		return bytes * int64(helpful) / int64(named)
	case inSteps:
		return 0
	}
	return bytes
}

// Spend counts bytes that the origin is asked for. Those of a fill that failed are given back as a negative number.
func (r *Ration) Spend(bytes int64) { r.allowance -= bytes }

// Earn counts bytes that were filled, from any source.
func (r *Ration) Earn(bytes int64) { r.allowance += int64(originAllowance * float64(bytes)) }

// Fed says that a peer has given a chunk.
func (r *Ration) Fed() { r.misses, r.pauseUntil = 0, 0 }

// Refused says that a peer which was asked at one time has not given the chunk by now.
func (r *Ration) Refused(asked, now float64) {
	r.misses++
	if r.misses == 1 {
		r.missingSince = asked
	}
	if r.misses%missRun == 0 {
		r.pauseUntil = now + doubled(r.misses/missRun, maxPauseSeconds)
	}
}

// doubled gives pauseSeconds, doubled so many times, but no more than most.
func doubled(times int, most float64) float64 { return min(math.Ldexp(pauseSeconds, times), most) }
