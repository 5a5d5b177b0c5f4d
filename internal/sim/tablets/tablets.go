// Package tablets has the ways of fetching that the product's tablet is compared with. They share its
// links, its fallback and its rescue of a chunk that is about to be late, and differ in what they plan.
package tablets

import (
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/fetch"
)

// Kind names a way of fetching.
type Kind string

// Full is the product. The others are its peers.
const (
	Full Kind = "full"
	// Greedy takes any later chunk that it meets, and relays and stages the rest in order.
	Greedy Kind = "greedy"
	// Lookahead takes any later chunk that it meets, and relays one shortly before its deadline.
	Lookahead Kind = "lookahead"
	// Player fetches in order, a minute ahead.
	Player Kind = "player"
)

// Check reports a name that is no tablet's.
func (k Kind) Check() error {
	all := []Kind{Full, Greedy, Lookahead, Player}
	if !slices.Contains(all, k) {
		return fmt.Errorf("there is no tablet %q; choose one of %v", k, all)
	}
	return nil
}

// Policy gives a peer's policy, or nil for the product's.
func (k Kind) Policy() fetch.Policy {
	const wholeTitle = 1e9
	switch k {
	case Greedy:
		return inOrder{takeSeconds: wholeTitle, relaySeconds: 1200, guided: true}
	case Lookahead:
		return inOrder{takeSeconds: wholeTitle, relaySeconds: 12}
	case Player:
		return inOrder{takeSeconds: 60, relaySeconds: 60}
	default:
		return nil
	}
}
