package trust

import (
	"encoding/json"
	"maps"
	"strings"
	"sync"
)

// Revocations says which credentials are no longer good. It keeps, for each subject that was ever
// revoked or enrolled, the one serial that is still accepted. So revoking needs no record of what
// was issued, and no clock. The zero value accepts all, and it is safe for concurrent use.
type Revocations struct {
	only sync.Map // Identity.Subject to Identity.Serial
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
	// Notice is the list of access points alone, signed, for passing on to tablets. See OpenNotice.
	Notice Signed `json:",omitzero"`
}

// WithNotice gives a copy of the list that has its Notice.
func (a *Authority) WithNotice(list RevocationList) *RevocationList {
	public := RevocationList{Version: list.Version, Only: maps.Clone(list.Only)}
	maps.DeleteFunc(public.Only, func(subject, _ string) bool { return !strings.HasPrefix(subject, Identity{Role: RoleAP}.Subject()) })
	payload, _ := json.Marshal(public) //nolint:errchkjson // It has only text and integers.
	list.Notice = a.Sign(DomainRevocations, payload)
	return &list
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
}
