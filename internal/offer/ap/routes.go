package ap

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/viewing"
)

func (d *Daemon) handler() http.Handler {
	mux, guard := http.NewServeMux(), &d.guard
	shares, door := newFairShares(), &door{contacts: d.contacts, now: d.now}
	drm := licences{d.cfg.LicenceServer, d.contacts, d.gate("licence", mostForwards)}
	// A hello is answered at once, and without it a tablet behind a busy gateway could not join.
	mux.Handle("POST "+apapi.PathHello, guard.Viewers(d.contacts.limit(wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.greeter.hello))))
	for route, handler := range map[string]wire.Handler{
		"GET " + apapi.PathChunks + apapi.ChunkPattern: d.sender.serveChunk,
		"POST " + apapi.PathStage:                      wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.stager.stage),
		"POST " + apapi.PathManifest:                   d.manifests.takeManifest,
		"POST " + apapi.PathGuide:                      d.forwarder.guide,
		"POST " + viewing.Path:                         wire.Endpoint(wire.CBOR, viewing.MaxClaimBytes, d.forwarder.passClaim),
		"POST " + licence.Path:                         wire.Endpoint(wire.CBOR, licence.MaxBytes, drm.pass),
		"GET " + apapi.PathAtlas:                       wire.Query(wire.CBOR, d.blobServer.atlasDigest),
		"GET " + apapi.PathBlobs + "{hash}":            d.leases.byPass(d.blobServer.serveBlob),
		"POST " + originapi.PathGrant:                  wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.leases.passGrant),
		"GET " + apapi.PathLookup:                      d.forwarder.lookup,
		"GET " + originapi.PathPass:                    d.forwarder.renewPass,
	} {
		mux.Handle(route, guard.Viewers(d.contacts.limit(shares.limit(handler))))
	}
	mux.Handle("GET "+apapi.PathAlive, d.contacts.limit(d.greeter.alive))
	mux.Handle("GET "+apapi.PathPeerChunks+apapi.ChunkPattern, guard.Require(door.admit(d.embargo.ifCleared(d.uploader.upload)), trust.RoleAP, trust.RoleOrigin))
	for route, handler := range map[string]http.Handler{
		"GET " + apapi.PathPeerRelay + apapi.ChunkPattern:    d.embargo.ifCleared(d.uploader.uploadRelay),
		"GET " + apapi.PathPeerManifest + apapi.ChunkPattern: d.contacts.limit(d.embargo.ifCleared(d.manifests.lendManifest)),
		"GET " + apapi.PathPeerKept + "{item}":               d.contacts.limit(d.leases.lend),
		"POST " + apapi.PathPeerStage:                        d.contacts.limit(wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.stager.stageForNeighbour)),
		"POST " + apapi.PathPeerDialMe:                       d.contacts.limit(wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.reach.witness)),
		"GET " + apapi.PathPeerCalls:                         d.contacts.limit(d.neighbours.switchboard.Attend),
		"POST " + apapi.PathPeerCalls:                        d.contacts.limit(wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, d.neighbours.switchboard.Ring)),
	} {
		mux.Handle(route, guard.Require(door.admit(handler), trust.RoleAP))
	}
	mux.Handle("GET "+originapi.PathMetrics, guard.Require(d.metrics.handler(), trust.RoleOperator, trust.RoleMonitor))
	d.forwarder.routeKeys(mux)
	d.forwarder.routeList(mux)
	wire.Health(mux, d.ready)
	handler := apapi.TellKeyStep(d.cfg.Credential.Bundle, mux)
	if d.cfg.WrapHandler != nil {
		return d.cfg.WrapHandler(handler)
	}
	return handler
}
