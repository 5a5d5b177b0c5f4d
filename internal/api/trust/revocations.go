package trust

import (
	"encoding/json"
	"sync"
	"sync/atomic"
)

// Revocations says which credentials are no longer good. It keeps, for each subject that was ever
// revoked or enrolled, the one serial that is still accepted. So revoking needs no record of what
// was issued, and no clock. The zero value accepts all, and it is safe for concurrent use.
type Revocations struct {
	only sync.Map // Identity.Subject to Identity.Serial
	// Unknown is set while a list that was saved can't be read. Any credential may then be revoked.
	Unknown atomic.Bool
	// Also, if set, may know of more revocations. It can refuse a credential, and never admits one.
	Also atomic.Pointer[func(Identity) bool]
}

// Only revokes all of a subject's credentials but the one with this serial. An empty serial spares none.
func (r *Revocations) Only(subject, serial string) { r.only.Store(subject, serial) }

// Has reports whether Only has been told this of the subject.
func (r *Revocations) Has(subject, serial string) bool {
	only, listed := r.only.Load(subject)
	return listed && only == serial
}

// Revoked reports whether the credential must be refused.
func (r *Revocations) Revoked(id Identity) bool {
	serial, listed := r.only.Load(id.Subject())
	also := r.Also.Load()
	return listed && serial != id.Serial || also != nil && (*also)(id)
}

// RevocationList is the part of the origin's Revocations that access points need: the subjects that may
// have had a credential ended. It is the whole list, or the entries that have changed since some version.
type RevocationList struct {
	Version ListVersion
	// From is the version that the changes follow, and zero for a whole list.
	From ListVersion `json:",omitzero"`
	// Only has each subject's one good serial, which is empty if it has none.
	Only map[string]string
	// Since says when each entry was made, so that the lists from before and after a restore can be merged.
	Since map[string]ListVersion `json:",omitempty"`
	// Notice is the same for access points' credentials alone, with versions of its own, for passing on to
	// tablets. It is empty if none of those has changed.
	Notice Signed `json:",omitzero"`
	// SignedAt is the step of the keys that signed a notice. Only the list in one has it.
	SignedAt Step `json:",omitempty"`
	// Seal signs all but the Notice and SignedAt.
	Seal []byte `json:",omitempty"`
}

// Whole reports whether the list stands by itself.
func (l *RevocationList) Whole() bool { return l.From == ListVersion{} }

func (l *RevocationList) payload(signedAt Step) []byte {
	unsigned := RevocationList{Version: l.Version, From: l.From, Only: l.Only, Since: l.Since, SignedAt: signedAt}
	payload, _ := json.Marshal(unsigned) //nolint:errchkjson // It has only text and integers.
	return payload
}

// Seal gives a copy of the list that has its Seal.
func (a *Authority) Seal(list RevocationList) *RevocationList {
	list.Seal = a.Sign(DomainAllRevocations, list.payload(0)).Signature
	return &list
}

// Notice signs a list for tablets.
func (a *Authority) Notice(list RevocationList) Signed {
	if list.Whole() {
		return a.Sign(DomainRevocations, list.payload(a.Bundle.Step()))
	}
	return a.Sign(DomainRevocationChanges, list.payload(a.Bundle.Step()))
}

// CheckSeal fails unless the origin sealed the list.
func (b *Bundle) CheckSeal(list *RevocationList) error {
	_, err := b.sealer(list)
	return err
}

func (b *Bundle) sealer(list *RevocationList) (generation int, err error) {
	return b.Signer(DomainAllRevocations, Signed{Payload: list.payload(0), Signature: list.Seal})
}

// SignedPart gives as much of a list as the origin has signed: all of it, or what its Notice has. It also gives
// the generation of the key.
func (b *Bundle) SignedPart(list *RevocationList) (signed *RevocationList, generation int, err error) {
	generation, err = b.sealer(list)
	if err == nil {
		return list, generation, nil
	}
	return b.openNotice(list.Notice)
}

// OpenNotice gives the list in a notice, if the origin signed it.
func (b *Bundle) OpenNotice(notice Signed) (*RevocationList, error) {
	list, _, err := b.openNotice(notice)
	return list, err
}

func (b *Bundle) openNotice(notice Signed) (list *RevocationList, generation int, err error) {
	generation, err = b.Signer(DomainRevocationChanges, notice)
	if err != nil {
		generation, err = b.Signer(DomainRevocations, notice)
	}
	if err != nil {
		return nil, 0, err
	}
	list = &RevocationList{Notice: notice}
	return list, generation, json.Unmarshal(notice.Payload, list)
}

// FirstEra is that of an origin which has never been restored.
const FirstEra = 1

// ListVersion orders RevocationLists, so that a node that lags can't undo a revocation.
type ListVersion struct {
	Era      uint32
	Revision int64
}

// Less reports whether v is older than w.
func (v ListVersion) Less(w ListVersion) bool {
	return v.Era < w.Era || v.Era == w.Era && v.Revision < w.Revision
}

// Replace makes these serials, by subject, all that is known.
func (r *Revocations) Replace(only map[string]string) {
	for subject, serial := range only {
		r.Only(subject, serial)
	}
	for key := range r.only.Range {
		subject, _ := key.(string)
		if _, listed := only[subject]; !listed {
			r.only.Delete(key)
		}
	}
	r.Unknown.Store(false)
}
