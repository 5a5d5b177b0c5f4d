package origin

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

var errNoRenewal = wire.Errorf(http.StatusGone, "that is no pass for a version which has been open within a day")

// renewPass lets a view of a closed version outlast a rotation. The old key may have been stolen, so the new pass says
// only what the catalogue bears out: that the version was open then, when any tablet could have had such a pass.
func (s *lookupServer) renewPass(w http.ResponseWriter, r *http.Request) error {
	grounds, err := originapi.ReadGrounds(r)
	if err != nil {
		return err
	}
	old, err := grounds.Pass.Verify(s.config.Authority.Bundle.WithRetired())
	if err != nil || old.List.Cluster.Differs(s.catalogue.Withheld.Version().Cluster) {
		return errNoRenewal
	}
	err = s.gates.askEtcd(r.Context(), s.catalogue.Sync)
	if err != nil {
		return err
	}
	present := s.clock.read()
	now := present.earliest
	if present.doubt() > clocksAgreeWithin && old.At > now.Unix() { // The new pass would end sooner than the old.
		return errClocksDiffer
	}
	version, exists := s.catalogue.Library.VersionOf(old.Manifest)
	// It has no nonce, so nobody can pass it off as the answer to a look-up.
	renewed := originapi.Lookup{Name: version.Name(), State: originapi.Live, Version: version.Number(), Manifest: old.Manifest, Era: s.catalogue.Era()}
	renewed.At, renewed.Holder = min(old.At, version.LastOpen(now)), old.Holder
	if !exists || !renewed.IsGoodAt(now) {
		return errNoRenewal
	}
	if len(version.Tracks) <= originapi.MaxPassTracks {
		renewed.Tracks = version.Tracks
	}
	signed, err := renewed.Sign(s.config.Authority)
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	wire.CBOR.WriteEncoded(w, originapi.Pass(signed).WithSalt(grounds.Salt))
	return nil
}
