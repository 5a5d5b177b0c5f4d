package revocation

import "velmora.example/roadside.git/internal/api/trust"

// Hearsay is the revoked access points that passing tablets have told one of, which may have missed or forgotten them.
//
// A tablet's list is signed, but may be an earlier cluster's with the same keys. So it is never saved or passed on,
// admits nobody, and counts only until the origin is heard.
type Hearsay struct {
	own, told     *Ledger
	revoked       trust.Revocations
	originIsHeard func() bool
}

// NewHearsay takes the access point's own ledger, and has the revocations that this enforces refuse more.
func NewHearsay(own *Ledger, originIsHeard func() bool) *Hearsay {
	h := &Hearsay{own: own, originIsHeard: originIsHeard}
	h.told = New("", own.bundle, &h.revoked)
	own.inForce.Also.Store(new(h.refuses))
	return h
}

func (h *Hearsay) refuses(id trust.Identity) bool {
	return h.revoked.Revoked(id) && !h.originIsHeard() && h.own.NoticeVersion().Less(h.told.NoticeVersion())
}

// Wants gives the version after which a tablet should tell what it knows, or nil if it need not.
func (h *Hearsay) Wants() *trust.ListVersion {
	if h.originIsHeard() {
		return nil
	}
	return new(h.told.Wants())
}

// Hear takes a tablet's notice, if the origin has signed it.
func (h *Hearsay) Hear(notice trust.Signed) error {
	if h.originIsHeard() {
		return nil
	}
	return h.told.Hear(&trust.RevocationList{Notice: notice})
}
