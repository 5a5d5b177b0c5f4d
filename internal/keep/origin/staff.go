package origin

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/openapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// routeStaff serves the rows of package routes that any node answers once it has caught up.
func (s *router) routeStaff() {
	ages := backupAge{s.catalogue.Backups, s.clock.Now}
	s.mux.Handle(routes.Mark.Pattern(), routes.Mark.Protect(s.guard, wire.Query(wire.JSON, s.mark)))
	for route, handler := range map[*routes.Route]wire.Handler{
		routes.Titles:   s.browser.serveTitles,
		routes.Title:    s.browser.serveTitle,
		routes.Manifest: s.browser.serveManifest,
		routes.Card:     s.browser.serveCard,
		routes.Missing:  question(s.commands, closingNothing[[]title.Hash](listBytes), s.publisher.serveMissing),
		routes.Upload:   s.publisher.serveUpload,
		routes.Claim:    question(s.commands, ofTitle[originapi.Claim](smallBytes), s.publisher.claim),
		routes.Unclaim:  wire.Endpoint(wire.JSON, smallBytes, s.publisher.unclaim),
		routes.Commit:   command(s.commands, ofTitle[originapi.Commit](commitBytes), s.publisher.commit),
		routes.Withdraw: command(s.commands, ofTitle[originapi.Change](smallBytes), s.remover.withdraw),
		routes.LetBack:  command(s.commands, ofTitle[originapi.LetBack](smallBytes), s.publisher.letBack),
		routes.Lease:    wire.Query(wire.JSON, s.lessor.state),
		routes.SetLease: command(s.commands, leaseKind, s.lessor.setTerm),
		routes.Purge:    wire.Handler(s.remover.purgeEverywhere),
		routes.Sweep:    wire.NoBody(s.remover.serveSweep),
		routes.Tokens: command(s.commands, tokensKind, func(r *http.Request, t originapi.TokenRequest) ([]trust.Token, error) {
			return s.issuer.IssueTokens(r.Context(), t)
		}),
		routes.Revoke: command(s.commands, revokeKind, func(r *http.Request, subject originapi.Subject) (originapi.Revoked, error) {
			return s.catalogue.Credentials.RevokeOne(r.Context(), s.config.Authority, subject)
		}),
		routes.OpenAPI: wire.Query(wire.JSON, func(*http.Request) (any, error) { return openapi.Description() }),
		routes.Vouch:   command(s.commands, closingNothing[struct{}](smallBytes), s.issuer.vouch),
		routes.Holders: wire.Query(wire.JSON, s.issuer.holders),
		routes.Revoked: wire.Query(wire.JSON, func(*http.Request) (*trust.RevocationList, error) {
			return s.catalogue.Credentials.ForKeys(s.config.Authority), nil
		}),
		routes.Unconfirmed:  wire.Query(wire.JSON, s.remover.unconfirmed),
		routes.Awaited:      wire.Query(wire.JSON, func(*http.Request) (originapi.Awaited, error) { return s.withheld.Awaited(), nil }),
		routes.Reopen:       command(s.commands, closingNothing[struct{}](smallBytes), s.withheld.reopen),
		routes.Audit:        wire.Query(wire.JSON, s.audit.actions),
		routes.Backup:       wire.Query(wire.CBOR, s.backups.backUp),
		routes.NoteBackup:   question(s.commands, closingNothing[originapi.WholeBackup](smallBytes), ages.note),
		routes.Backups:      wire.Query(wire.JSON, ages.list),
		routes.WatchBackup:  question(s.commands, closingNothing[originapi.BackupFolder](smallBytes), ages.watch),
		routes.ForgetBackup: command(s.commands, closingNothing[originapi.BackupFolder](smallBytes), ages.forget),
		routes.Download:     s.objects.serveDownload,
		routes.Lost:         wire.Query(wire.JSON, s.health.serveLost),
	} {
		s.mux.Handle(route.Pattern(), s.metrics.counted(route.Pattern(), s.whenCurrent(route, handler)))
	}
}

// whenCurrent brings the mirror up to date between two checks of the caller. So a revocation
// holds from the moment that it is acknowledged, and next reads a current catalogue. A route that
// reads a body must check again, as command and question do.
func (s *router) whenCurrent(route *routes.Route, next http.Handler) http.Handler {
	next = route.Protect(s.guard, wire.WithProgress(next))
	return s.guard.Require(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		if err := s.catalogue.Sync(r.Context()); err != nil {
			return err
		}
		next.ServeHTTP(w, Acting(r))
		return nil
	}), route.Roles...)
}

// mark is a command's first request, so it is the one to explain an outage.
func (s *router) mark(r *http.Request) (originapi.Mark, error) {
	if s.catchUp(r.Context()) != nil {
		err := s.outage(r.Context())
		if err != nil {
			return "", err
		}
	}
	err := routes.Mark.Check(s.guard, r)
	return s.catalogue.AuditLog.Mark(), err
}
