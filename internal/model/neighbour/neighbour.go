// Package neighbour has what each access point finds out about its use to the others: how fast its uplink is, and whether it
// can be dialled. The origin passes that on in the directory. Those that ask, the planner and the status all judge it here.
package neighbour

import (
	"cmp"
	"slices"
)

// UsualUplink is in bytes a second. No faster site asks more of a neighbour than one with such a backhaul does.
const UsualUplink = 2.5e6

// Reach says how a site can be called.
type Reach uint8

// A site that has not said, as one of aa21c153 does not, is taken to be Dialled.
const (
	Untested Reach = iota
	Dialled
	// CallsBack can't be dialled, as behind NAT. It dials whoever asks for it at its go-between.
	CallsBack
	// Alone can't be dialled, and has reached no neighbour.
	Alone
)

// Link is a site's backhaul as its neighbours meet it. The zero value is taken to be sound.
type Link struct {
	// Uplink is the bytes a second that it can send, or 0 if that is not known.
	Uplink float32 `cbor:"1,keyasint,omitzero"`
	Reach  Reach   `cbor:"2,keyasint,omitzero"`
	// Via is the go-between of a site that CallsBack.
	Via int32 `cbor:"3,keyasint,omitzero"`
}

// Dialable reports whether the site is worth dialling.
func (l Link) Dialable() bool { return l.Reach < CallsBack }

// Meets reports whether a site with the other link can get a connection to this one.
func (l Link) Meets(asker Link) bool { return l.Dialable() || l.Reach == CallsBack && asker.Dialable() }

// Gives reports whether the uplink may carry so many bytes a second.
func (l Link) Gives(rate float64) bool { return l.Uplink == 0 || float64(l.Uplink) >= rate }

// Helps reports whether the site is worth asking by one with the other link and such a backhaul, while the origin could send.
func (l Link) Helps(asker Link, backhaul float64) bool {
	return l.Meets(asker) && l.Gives(Needed(backhaul))
}

// Needed gives the least uplink that is of use to a backhaul. A thinner one would leave most of it idle.
func Needed(backhaul float64) float64 { return min(backhaul, UsualUplink) / 2 }

// NeededByMost is Needed for the median of a fleet's backhauls, of those that are known.
func NeededByMost(backhauls []float64) float64 {
	known := slices.DeleteFunc(slices.Clone(backhauls), func(rate float64) bool { return rate <= 0 })
	if len(known) == 0 {
		return Needed(UsualUplink)
	}
	slices.Sort(known)
	return Needed(known[len(known)/2])
}

// wobble is the factor within which two measurements show the same uplink.
const wobble = 1.3

// After gives what is known once a site has said more. What it has yet to find out since a restart stays, and so does
// a rate that has only wobbled, since each change sends a page of the directory to the whole fleet.
func (l Link) After(said Link) Link {
	if said.Uplink > l.Uplink*wobble || said.Uplink < l.Uplink/wobble {
		l.Uplink = cmp.Or(said.Uplink, l.Uplink)
	}
	if said.Reach != Untested {
		l.Reach, l.Via = said.Reach, said.Via
	}
	return l
}
