package origin

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

// Limits on requests' bodies.
const (
	smallBytes  = 4 << 10
	listBytes   = 8 << 20
	commitBytes = title.MaxManifestBytes*4/3 + smallBytes // base64
)

// router puts each part's handlers on the mux, behind the checks of their callers.
type router struct {
	blobs     *replica.Shelf
	catalogue *catalogue.Catalogue
	config    *Config
	gates     *gates
	guard     *wire.Guard
	lessor    *lessor
	metrics   *metrics
	mux       *http.ServeMux
	titles    *replica.Shelf
	withheld  *Withheld
	access    *accessControl
	audit     *auditLog
	backups   *backupSource
	browser   *titleBrowser
	clock     *majorityClock
	commands  *commandRunner
	health    *storeHealth
	issuer    *credentialIssuer
	lookups   *lookupServer
	objects   *objectServer
	publisher *publisher
	remover   *remover
	startup   *startup
	outage    func(ctx context.Context) error
	catchUp   func(ctx context.Context) error
	peersOnly func(next http.Handler) http.Handler
}

func (s *router) routes() {
	s.titles.Routes(s.mux, s.peersOnly)
	s.blobs.Routes(s.mux, s.peersOnly)
	for pattern, handler := range map[string]wire.Handler{
		"GET " + originapi.PathChunks + "{hash}":       s.objects.serveChunk,
		"GET " + originapi.PathBlobs + "{hash}":        s.objects.serveBlob,
		"GET " + originapi.PathTracks + "{id}":         s.objects.serveTrack,
		"GET " + originapi.PathTracks + "{id}/{index}": wire.Query(wire.CBOR, s.objects.describeChunk),
		"GET " + originapi.PathOpen + "{id}":           wire.Handler(s.access.serveOpen),
		"GET " + originapi.PathLookup:                  s.lookups.serveLookup,
		"GET " + originapi.PathPass:                    s.lookups.renewPass,
	} {
		s.mux.Handle(pattern, s.metrics.counted(pattern, s.guard.Viewers(handler)))
	}
	for pattern, handler := range map[string]wire.Handler{
		"POST " + originapi.PathWithheld:  wire.Endpoint(wire.CBOR, smallBytes, s.startup.returns().give),
		"POST " + originapi.PathReturn:    wire.Endpoint(wire.CBOR, originapi.MaxReturnBytes, s.startup.returns().take),
		"POST " + originapi.PathReinstate: wire.Endpoint(wire.CBOR, originapi.MaxListBytes, s.startup.returns().reinstate),
	} {
		s.mux.Handle(pattern, s.metrics.counted(pattern, wire.EvenRevoked(handler, s.guard.Viewers(handler), trust.RoleAP, trust.RoleTablet)))
	}
	const granting = "POST " + originapi.PathGrant
	s.mux.Handle(granting, s.metrics.counted(granting, s.guard.Require(wire.Endpoint(wire.CBOR, smallBytes, s.lessor.grant), trust.RoleAP)))
	const enrolling = "POST " + originapi.PathEnrol
	s.mux.Handle(enrolling, s.metrics.counted(enrolling, wire.Endpoint(wire.JSON, smallBytes, s.issuer.enrol)))
	const renewing = "POST " + originapi.PathRenew
	s.mux.Handle(renewing, s.metrics.counted(renewing, wire.Endpoint(wire.CBOR, originapi.MaxCertificateBytes, s.issuer.renew)))
	s.routeStaff()
	s.mux.Handle(anyRoute, wire.Handler(s.serveUnknown))
}

const anyRoute = "/"

// serveUnknown fails in JSON, where the mux would in plain text.
func (s *router) serveUnknown(w http.ResponseWriter, r *http.Request) error {
	other := *r
	for _, other.Method = range []string{http.MethodGet, http.MethodPost, http.MethodPut} {
		if _, pattern := s.mux.Handler(&other); pattern != anyRoute {
			w.Header().Add("Allow", other.Method)
		}
	}
	if allowed := w.Header().Values("Allow"); allowed != nil {
		return wire.Errorf(http.StatusMethodNotAllowed, "%.100q takes only %v", r.URL.Path, allowed)
	}
	return wire.Errorf(http.StatusNotFound, "the origin has no route %.100q", r.URL.Path)
}
