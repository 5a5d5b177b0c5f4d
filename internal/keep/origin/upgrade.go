package origin

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
)

// The access points and tablets of aa21c153 know no list. While a fleet is being upgraded, they get revocations and purges apart.

// RevocationsAfter implements Services.
func (w *Withheld) RevocationsAfter(has trust.ListVersion) *trust.RevocationList {
	version := w.catalogue.Withheld.Version()
	if has.Era > version.Era {
		return nil
	}
	after := int64(0)
	if has.Era == version.Era {
		after = max(has.Revision, 1)
	}
	return w.revocations.get(version, after, func() *trust.RevocationList { return w.catalogue.Credentials.Revocations(w.authority, after) })
}

type recentPurges struct {
	purges []originapi.Purge
	to     int64
}

// PurgesAfter implements Services.
func (w *Withheld) PurgesAfter(had int64) (purges []originapi.Purge, next int64) {
	recent := w.purges.get(w.catalogue.Withheld.Version(), had, func() (r recentPurges) {
		r.purges, r.to = w.catalogue.Withheld.RecentPurges(had)
		return r
	})
	return recent.purges, recent.to
}

// reinstate takes their revocations from before a restore. Only the signature counts, not who brings them.
func (t returns) reinstate(r *http.Request, list trust.RevocationList) (done struct{}, err error) {
	signed, _, err := t.authority.Bundle.SignedPart(&list)
	if err != nil {
		return done, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	if signed.Version.Era >= t.catalogue.Era() {
		return done, nil
	}
	return done, t.catalogue.Withheld.Merge(r.Context(), t.authority, nil, withhold.EntriesOf(signed))
}
