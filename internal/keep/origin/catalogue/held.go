package catalogue

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Held lists by name the titles that a hand-back has held.
func (c *Library) Held() []originapi.Title {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return slices.SortedFunc(maps.Values(c.held), func(a, b originapi.Title) int { return cmp.Compare(a.Name, b.Name) })
}

// CheckHeld fails with a 409 for a title that is not held.
func (e *Edit) CheckHeld() error {
	if e.Held == "" {
		return wire.Errorf(http.StatusConflict, "the title %q is not held: it is %s", e.Name, e.State)
	}
	return nil
}

// GiveUpHeld has Purge take a held title's film too.
func (e *Edit) GiveUpHeld() error {
	e.terms = e.terms.Withdrew(e.stamp())
	return e.CheckHeld()
}

// HoldIfInDoubt comes before a purge. A withdrawal from before a restore may have been lifted, with only a late site to say so.
func (e *Edit) HoldIfInDoubt() {
	if e.State == originapi.Withdrawn && e.terms.Withdrawal.Since.Era != e.catalogue.mirror.Era() {
		e.terms = e.terms.Held(0)
	}
}

// OnlyNarrowsDates reports an edit of a live title that keeps its version, and makes it open later or end sooner.
func (e *Edit) OnlyNarrowsDates() bool {
	was := e.catalogue.Title(e.Name)
	endsSooner := !e.Until.IsZero() && (was.Until.IsZero() || e.Until.Before(was.Until))
	isWider := e.From.Before(was.From) || !endsSooner && !e.Until.Equal(was.Until)
	return was.State == originapi.Live && e.Version == was.Version && !isWider && (endsSooner || e.From.After(was.From))
}

// RateAgain gives the rating with which a held film comes back, from its own and the operator's, which may both be nil.
func (e *Edit) RateAgain(own, given *int) *int {
	if given != nil {
		return given
	}
	if e.Hold.Has(withheld.HoldRecalled | withheld.HoldForgotten) {
		e.isUnrated = own != nil
		return nil
	}
	return own
}
