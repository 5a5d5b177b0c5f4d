package admit

import "slices"

// Stage is how far a node has come with its partner.
//
// While one node of three is gone, the other two promise each other to send it nothing. Each then
// commits a write, which brings it all the earlier ones, and no later one can be made without it.
// So either can restart on the other's word alone.
//
// A node changes its own stage first, and only then asks for its partner's. So one can't seal while
// the other ends the pair.
type Stage int

// The stages.
const (
	Single Stage = iota
	Promised
	// Sealed: the node saw its partner's promise, and then committed a write.
	Sealed
	// Leaving: the node no longer counts on its partner, which may still count on it.
	Leaving
)

// Settled reports whether the node waits for no step of its partner's.
func (s Stage) Settled() bool { return s == Single || s == Sealed }

// countsOn reports whether a node relies, or may come to rely, on another's promise.
func (r *Report) countsOn(other *Report) bool {
	holding := r.Links.Stage == Promised || r.Links.Stage == Sealed
	return holding && r.Links.Partner == other.Name && r.Founding.Same(other.Founding)
}

// vouchesFor reports whether a node has all that another may have acknowledged.
func (r *Report) vouchesFor(other *Report) bool { return r.Links.Stage == Sealed && r.countsOn(other) }

// Companion gives the other node, if this is one of two that are left of three, and the two could pair.
func (v View) Companion() (*Report, bool) {
	if len(v.Heard) != 1 || len(v.Absent) != 1 {
		return nil, false
	}
	other := v.Heard[0]
	return other, other.Running && !v.lost(other) && !other.Links.ShutsOut(v.Self.Name)
}

// Vouched reports whether this node could restart on its partner's word.
func (v View) Vouched() bool {
	return slices.ContainsFunc(v.Heard, func(node *Report) bool { return node.vouchesFor(v.Self) })
}

// HoldsAll reports whether this node's log has every acknowledged write, though it may have no majority.
//
// A seal shows that. So do the logs of two nodes of three that have forgotten nothing, and that a pair keeps
// apart: each write is in one of them, and so in the newer. This node's must have been read after the other's.
func (v View) HoldsAll() bool {
	if v.Self.Links.Stage == Sealed {
		return !v.lost(v.Self)
	}
	other, apart := v.KeptApart()
	return apart && !other.Quorum && v.remembersAll(v.Self) && v.remembersAll(other) && v.Self.Log.compare(other.Log) >= 0
}

// KeptApart gives the one other node that is left of three, if a pair keeps it from working with this one.
func (v View) KeptApart() (*Report, bool) {
	if len(v.Heard) != 1 || len(v.Absent) != 1 {
		return nil, false
	}
	other := v.Heard[0]
	return other, other.Links.ShutsOut(v.Self.Name) || v.Self.Links.ShutsOut(other.Name)
}

// remembersAll reports whether a node's log has every write that it has acknowledged.
func (v View) remembersAll(node *Report) bool {
	return node.Running && !node.Links.Behind() && !v.lost(node)
}

// pair gives a running node's next partner and stage.
func (v View) pair() (string, Stage) {
	own := v.Self.Links
	if other, wanted := v.wantsPartner(); wanted && (own.Stage == Single || own.Stage == Leaving) {
		return other, Promised
	}
	if own.Stage == Single {
		return "", Single
	}
	partner := only(v.Heard, func(node *Report) bool { return node.Name == own.Partner })
	third := only(v.Heard, func(node *Report) bool { return node.Name != own.Partner })
	// A stopped partner has forgotten its seal.
	partnerStopped := len(partner) == 0 && len(third) > 0 && third[0].Trusted
	if own.Stage == Leaving {
		released := len(partner) > 0 && !partner[0].countsOn(v.Self)
		if released || partnerStopped {
			return "", Single
		}
		return own.Partner, Leaving
	}
	// A seal outlasts the third's return while the partner is away, since only the partner could end the pair.
	partnerLeaves := len(partner) > 0 && (v.hearsThird(partner[0]) || len(third) > 0 && !partner[0].countsOn(v.Self))
	if partnerLeaves || partnerStopped {
		return own.Partner, Leaving
	}
	if v.Self.Quorum && len(partner) > 0 && partner[0].countsOn(v.Self) {
		return own.Partner, Sealed
	}
	return own.Partner, own.Stage
}

// wantsPartner names the node to pair with. A pair has a price: if the partner fails before the third
// is back, the third can't take its place. So it is made only once the third seems to be gone.
func (v View) wantsPartner() (string, bool) {
	other, possible := v.Companion()
	if !possible || !v.Self.Quorum || v.Self.Links.ShutsOut(other.Name) || v.hearsThird(other) {
		return "", false
	}
	return other.Name, v.Gone || other.countsOn(v.Self)
}

func (v View) hearsThird(partner *Report) bool {
	return slices.ContainsFunc(partner.Hears, func(name string) bool { return name != v.Self.Name })
}
