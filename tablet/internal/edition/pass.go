package edition

import (
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// Pass shows servers that a view of an edition began while its title was open. It may be nil.
func (e *Edition) Pass() originapi.Pass {
	lookup := e.signed.Load()
	if lookup == nil {
		return nil
	}
	return *lookup
}

// TakePass keeps the better of a pass and the edition's own: that of the key in use, or else the later.
func (e *Edition) TakePass(bundle *trust.Bundle, pass originapi.Pass) {
	own := e.Pass()
	offered, _ := pass.Verify(bundle)
	held, _ := own.Verify(bundle)
	isBetter := offered.At > held.At
	if pass.IsOfKeyInUse(bundle) != own.IsOfKeyInUse(bundle) {
		isBetter = pass.IsOfKeyInUse(bundle)
	}
	if pass != nil && (own == nil || isBetter) {
		e.signed.Store((*[]byte)(&pass))
	}
}

// SetPass takes the origin's fresh answer, which no other pass betters.
func (e *Edition) SetPass(pass originapi.Pass) { e.signed.Store((*[]byte)(&pass)) }
