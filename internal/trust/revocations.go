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
