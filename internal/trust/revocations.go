package trust

import (
	"encoding/json"
	"maps"
	"strings"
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
}

// Only revokes all of a subject's credentials but the one with this serial. An empty serial spares none.
func (r *Revocations) Only(subject, serial string) { r.only.Store(subject, serial) }

// Revoked reports whether the credential must be refused.
func (r *Revocations) Revoked(id Identity) bool {
	serial, listed := r.only.Load(id.Subject())
	return listed && serial != id.Serial
}

// RevocationList is the part of the origin's Revocations that access points need: the subjects that
// have had a credential ended. It leaves out those that were enrolled just once, which is nearly all.
type RevocationList struct {
	Version ListVersion
	// Only has each subject's one good serial, which is empty if it has none.
	Only map[string]string
	// Since says when each entry was made, so that the lists from before and after a restore can be merged.
	Since map[string]ListVersion `json:",omitempty"`
	// Notice is the list of access points alone, signed, for passing on to tablets. See OpenNotice.
	Notice Signed `json:",omitzero"`
	// Seal signs the whole list.
	Seal []byte `json:",omitempty"`
}

// WithNotice gives a copy of the list that has its Notice and its Seal.
func (a *Authority) WithNotice(list RevocationList) *RevocationList {
	private := func(subject string) bool { return !strings.HasPrefix(subject, Identity{Role: RoleAP}.Subject()) }
	public := RevocationList{Version: list.Version, Only: maps.Clone(list.Only), Since: maps.Clone(list.Since)}
	maps.DeleteFunc(public.Only, func(subject, _ string) bool { return private(subject) })
	maps.DeleteFunc(public.Since, func(subject string, _ ListVersion) bool { return private(subject) })
	list.Notice = a.Sign(DomainRevocations, public.payload())
	list.Seal = a.Sign(DomainAllRevocations, list.payload()).Signature
	return &list
}

func (l *RevocationList) payload() []byte {
	unsigned := RevocationList{Version: l.Version, Only: l.Only, Since: l.Since}
	payload, _ := json.Marshal(unsigned) //nolint:errchkjson // It has only text and integers.
	return payload
}

// CheckSeal fails unless the origin signed the whole list.
func (b *Bundle) CheckSeal(list *RevocationList) error {
	_, err := b.Verify(DomainAllRevocations, Signed{Payload: list.payload(), Signature: list.Seal})
	return err
}

// SignedPart gives as much of a list as the origin has signed: all of it, or what its Notice has.
func (b *Bundle) SignedPart(list *RevocationList) (*RevocationList, error) {
	if b.CheckSeal(list) == nil {
		return list, nil
	}
	return b.OpenNotice(list.Notice)
}

// After gives a newer list together with what this one knows and a restore from backup has undone. If
// there is no such thing, it gives the newer list itself, and false.
func (l *RevocationList) After(newer *RevocationList) (merged *RevocationList, undone bool) {
	if newer.Version.Era <= l.Version.Era {
		return newer, false
	}
	merged = &RevocationList{Version: newer.Version, Only: map[string]string{}}
	maps.Copy(merged.Only, newer.Only)
	for subject, serial := range l.Only {
		_, listed := newer.Only[subject]
		if !listed || newer.Since[subject].Less(l.Since[subject]) {
			merged.Only[subject] = serial
			undone = true
		}
	}
	if !undone {
		return newer, false
	}
	return merged, true
}

// OpenNotice gives the list in a notice, if the origin signed it.
func (b *Bundle) OpenNotice(notice Signed) (*RevocationList, error) {
	payload, err := b.Verify(DomainRevocations, notice)
	if err != nil {
		return nil, err
	}
	list := RevocationList{Notice: notice}
	return &list, json.Unmarshal(payload, &list)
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

// Replace makes the list all that is known.
func (r *Revocations) Replace(list *RevocationList) {
	for subject, serial := range list.Only {
		r.Only(subject, serial)
	}
	for key := range r.only.Range {
		subject, _ := key.(string)
		if _, listed := list.Only[subject]; !listed {
			r.only.Delete(key)
		}
	}
	r.Unknown.Store(false)
}
