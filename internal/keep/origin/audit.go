package origin

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// headerActor says for whom a node passes a request on. Only another node is believed.
const headerActor = "Roadside-Actor"

// PassActor makes a request that goes on to another node count as that of the caller of in.
func PassActor(in, out *http.Request) {
	actor := actorOf(in)
	out.Header.Set(headerActor, url.Values{"who": {actor.Who}, "from": {actor.From}, "serial": {actor.Serial}}.Encode())
}

// Acting gives a request whose changes are logged as its caller's.
func Acting(r *http.Request) *http.Request {
	return r.WithContext(catalogue.WithActor(r.Context(), actorOf(r)))
}

// IsForMonitor reports a request whose answer must name no title that is under embargo.
func IsForMonitor(r *http.Request) bool {
	return strings.HasPrefix(actorOf(r).Who, string(trust.RoleMonitor)+"/")
}

func actorOf(r *http.Request) catalogue.Actor {
	caller, _ := trust.Peer(r.TLS)
	passed, _ := url.ParseQuery(r.Header.Get(headerActor))
	if caller.Role == trust.RoleOrigin && passed.Has("who") {
		return catalogue.Actor{Who: passed.Get("who"), From: passed.Get("from"), Serial: passed.Get("serial")}
	}
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // A TCP connection has one.
	return catalogue.Actor{Who: caller.Subject(), From: host, Serial: caller.Serial}
}

const archiveEvery = 2 * time.Second

// auditLog reads the log of operators' actions, and moves its older parts from etcd to blobs.
type auditLog struct {
	catalogue *catalogue.Catalogue
	config    *Config
	blobStore *blobStore
}

// archiveAudit keeps the audit log from filling etcd, until ctx ends. Any node may, and one that sees another at it waits.
func (a *auditLog) archiveAudit(ctx context.Context) {
	var seen string
	for pause.For(ctx, time.Duration(a.config.Number)*archiveEvery) {
		due, archived := a.catalogue.AuditLog.ArchiveDue()
		due = due && archived == seen
		for seen = archived; due; {
			moved, err := a.catalogue.AuditLog.ArchivePart(ctx, a.blobStore)
			if err != nil && ctx.Err() == nil {
				a.config.Log.Warn("can't archive the audit log yet", "error", err)
			}
			due = moved && err == nil
		}
	}
}

// Actions implements Services.
func (a *auditLog) Actions(ctx context.Context, after string) ([]originapi.Action, error) {
	return a.catalogue.AuditLog.Actions(ctx, a.blobStore, after, time.Time{})
}

func (a *auditLog) actions(r *http.Request) ([]originapi.Action, error) {
	query := r.URL.Query()
	var since time.Time
	if query.Has("since") {
		err := since.UnmarshalText([]byte(query.Get("since")))
		if err != nil {
			return nil, wire.Errorf(http.StatusBadRequest, "since must be a time such as 2027-01-06T09:00:00Z, not %.80q", query.Get("since"))
		}
	}
	return a.catalogue.AuditLog.Actions(r.Context(), a.blobStore, query.Get("after"), since)
}
