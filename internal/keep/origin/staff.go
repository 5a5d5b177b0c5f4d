package origin

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/openapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// routeStaff serves the rows of package routes that any node answers once it has caught up.
func (s *service) routeStaff() {
	s.mux.Handle(routes.Mark.Pattern(), routes.Mark.Protect(&s.guard, wire.Query(wire.JSON, s.mark)))
	for route, handler := range map[*routes.Route]wire.Handler{
		routes.Titles:   s.serveTitles,
		routes.Title:    s.serveTitle,
		routes.Manifest: s.serveManifest,
		routes.Card:     s.serveCard,
		routes.Missing:  question(s, listBytes, s.serveMissing),
		routes.Upload:   s.serveUpload,
		routes.Claim:    question(s, smallBytes, s.claim),
		routes.Unclaim:  wire.Endpoint(wire.JSON, smallBytes, s.unclaim),
		routes.Commit:   command(s, commitBytes, s.commit),
		routes.Withdraw: command(s, smallBytes, s.withdraw),
		routes.Lease:    wire.Query(wire.JSON, s.lessor.state),
		routes.SetLease: command(s, smallBytes, s.lessor.setTerm),
		routes.Purge:    wire.Handler(s.purgeEverywhere),
		routes.Sweep:    wire.NoBody(s.serveSweep),
		routes.Tokens: command(s, listBytes, func(r *http.Request, t originapi.TokenRequest) ([]trust.Token, error) {
			return s.IssueTokens(r.Context(), t)
		}),
		routes.Revoke: command(s, smallBytes, func(r *http.Request, subject originapi.Subject) (originapi.Revoked, error) {
			return s.catalogue.RevokeOne(r.Context(), s.config.Authority, subject)
		}),
		routes.OpenAPI: wire.Query(wire.JSON, func(*http.Request) (any, error) { return openapi.Description() }),
		routes.Holders: wire.Query(wire.JSON, s.holders),
		routes.Revoked: wire.Query(wire.JSON, func(*http.Request) (*trust.RevocationList, error) {
			return s.RevocationsAfter(trust.ListVersion{}), nil
		}),
		routes.Unconfirmed: wire.Query(wire.JSON, s.unconfirmed),
		routes.Reopen:      command(s, smallBytes, s.withheld.reopen),
		routes.Audit:       wire.Query(wire.JSON, s.actions),
		routes.Backup:      wire.Query(wire.CBOR, s.backUp),
		routes.NoteBackup:  question(s, smallBytes, backupAge{s.catalogue.Backups, s.Now}.note),
		routes.Download:    s.serveDownload,
		routes.Lost:        wire.Query(wire.JSON, s.serveLost),
	} {
		s.mux.Handle(route.Pattern(), s.metrics.counted(route.Pattern(), s.whenCurrent(route, handler)))
	}
}

// whenCurrent brings the mirror up to date between two checks of the caller. So a revocation
// holds from the moment that it is acknowledged, and next reads a current catalogue. A route that
// reads a body must check again, as command and question do.
func (s *service) whenCurrent(route *routes.Route, next http.Handler) http.Handler {
	next = route.Protect(&s.guard, wire.WithProgress(next))
	return s.guard.Require(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		if err := s.catalogue.Sync(r.Context()); err != nil {
			return err
		}
		next.ServeHTTP(w, Acting(r))
		return nil
	}), route.Roles...)
}

func (s *service) serveSweep(_ http.ResponseWriter, r *http.Request) error {
	_, err := s.Once(r, nil, catalogue.Order{}, func(ctx context.Context) (any, error) { return nil, s.catalogue.PurgeUploads(ctx) })
	return err
}
