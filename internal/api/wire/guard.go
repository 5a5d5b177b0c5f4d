package wire

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/trust"
)

// Guard checks callers' credentials. It does so on every request, so a revocation also reaches
// connections that are already open.
type Guard struct {
	Revocations trust.Revocations
	// Keys, if set, may retire an authority while connections are open.
	Keys *trust.Bundle
	// OpenCatalogue lets anyone watch.
	OpenCatalogue atomic.Bool
	// Refresh, if set, brings Revocations up to date. It is called before a credential is refused
	// as revoked, since one that another node has only just issued looks the same.
	Refresh func(context.Context) error
	// Proof, if set, gives what Revoked takes, for a device.
	Proof func(trust.Identity) [][]byte
	// Cluster, if set, gives the one whose people are let in, or 0 if that is not known yet.
	Cluster func() uint64
}

// Caller gives the identity of a caller that has one of the roles. Otherwise its error is a 401 or a 403.
func (g *Guard) Caller(r *http.Request, roles ...trust.Role) (trust.Identity, error) {
	id, ok := trust.Peer(r.TLS)
	if ok && g.Refresh != nil && g.Revocations.Revoked(id) {
		if err := g.Refresh(r.Context()); err != nil {
			return id, err
		}
	}
	switch {
	case !ok:
		return id, Errorf(http.StatusUnauthorized, "this needs a credential with a role of %v", roles)
	case g.Cluster != nil && id.Role.IsStaff() && trust.IsForeign(r.TLS.VerifiedChains[0][0], g.Cluster()):
		return id, Foreign(id)
	case g.Keys != nil && g.Keys.Retired(r.TLS):
		return id, Errorf(http.StatusUnauthorized, "the credential of %s is from a retired authority, and must be renewed", id.Subject())
	case g.Revocations.Unknown.Load() && id.Role != trust.RoleOrigin:
		return id, Errorf(http.StatusServiceUnavailable, "no credential can be checked: the saved revocations are damaged or incomplete, and the origin's have not yet come")
	case g.Revocations.Revoked(id):
		var proof [][]byte
		if g.Proof != nil && !id.Role.IsStaff() {
			proof = g.Proof(id)
		}
		return id, Revoked("the credential of "+id.Subject()+" is revoked", proof)
	case !slices.Contains(roles, id.Role):
		return id, Errorf(http.StatusForbidden, "%s may not do this: it needs a role of %v", id.Subject(), roles)
	}
	return id, nil
}

// Foreign refuses a credential for which trust.IsForeign holds.
func Foreign(id trust.Identity) error {
	return Errorf(http.StatusForbidden, "%s was enrolled at another cluster with the same keys: enrol it at this one, with a new token", id.Subject())
}

// Require lets through only callers that have one of the roles.
func (g *Guard) Require(next http.Handler, roles ...trust.Role) http.Handler {
	return Handler(func(w http.ResponseWriter, r *http.Request) error {
		if _, err := g.Caller(r, roles...); err != nil {
			return err
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

// EvenRevoked lets through callers that were ever given one of the roles, and passes the others to others. It is for
// the list of revocations itself: a restored origin takes credentials for ended that only that list can clear.
func EvenRevoked(next, others http.Handler, roles ...trust.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id, _ := trust.Peer(r.TLS); slices.Contains(roles, id.Role) {
			next.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}

// Viewer fails unless the caller may read titles and placements.
func (g *Guard) Viewer(r *http.Request) error {
	if g.OpenCatalogue.Load() {
		return nil
	}
	_, shown := trust.Peer(r.TLS)
	if !shown {
		return Errorf(http.StatusUnauthorized, "watching needs a tablet's credential: put %s beside the bundle", trust.TabletFile)
	}
	_, err := g.Caller(r, trust.RoleTablet, trust.RoleAP, trust.RoleOperator, trust.RoleOrigin)
	return err
}

// Viewers lets through only those that Viewer does.
func (g *Guard) Viewers(next http.Handler) http.Handler {
	return Handler(func(w http.ResponseWriter, r *http.Request) error {
		err := g.Viewer(r)
		if err == nil {
			next.ServeHTTP(w, r)
		}
		return err
	})
}
