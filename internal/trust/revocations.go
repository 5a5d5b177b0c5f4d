package trust

import "sync"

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
