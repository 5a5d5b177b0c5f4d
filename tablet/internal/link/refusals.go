package link

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// CapPatience is the seconds for which a capped tablet waits for an access point, before it tells its player.
const CapPatience = 2

// refusalPatience leaves a refused look-up time for another try.
const refusalPatience = 500 * time.Millisecond

// UnlessStranded gives a context that ends, with the cause, if the tablet is refused on every link, or stranded after CapPatience.
func (l *Links) UnlessStranded(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for began := time.Now(); pause.For(ctx, refusalPatience); {
			err := l.refusedSince(began)
			if err == nil && time.Since(began) >= CapPatience*time.Second {
				err = l.Stranded()
			}
			if err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// ErrRefused marks an answer of the origin that waiting doesn't change.
var ErrRefused = errors.New("the origin refuses it")

// IsLasting reports an answer of the origin that waiting doesn't change: a purged title, a revoked tablet, or one with
// no credential. One that has any gets a 401 only until that is renewed.
func (l *Links) IsLasting(refusal error) bool {
	switch wire.Status(refusal) {
	case http.StatusNotFound, http.StatusGone, http.StatusForbidden:
		return true
	case http.StatusUnauthorized:
		return l.cfg.Bundle.Anonymous()
	}
	return false
}

// RefusalLasts is how long an access point's refusal ends waits. The tablet asks one in range again far sooner.
const RefusalLasts = 2 * time.Second

// Refusals is what the links have last said of the tablet's credential.
type Refusals struct {
	// ByOrigin is the origin's.
	ByOrigin   error
	byOriginAt time.Time
	// BySite says why the last access point did not accept the credential, if it didn't.
	BySite   error
	BySiteAt time.Time
	// Appealed is when the origin was last asked whether its refusal stands.
	Appealed time.Time
	// overruled is set if the origin has accepted the credential since access points began to refuse it.
	overruled bool
}

// standingBySite gives nil if the origin knows better: an access point may not have heard that a tablet was enrolled again.
func (s Refusals) standingBySite() error {
	if s.overruled {
		return nil
	}
	return s.BySite
}

func (l *Links) refusalsNow() Refusals {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.refusals
}

// NoteOriginsAnswer takes the outcome of a call over cellular.
func (l *Links) NoteOriginsAnswer(err error) {
	if err == nil {
		l.overCellular.worked()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.refusals
	switch {
	case err == nil:
		s.ByOrigin, s.overruled = nil, s.BySite != nil
	case wire.Status(err) == http.StatusUnauthorized && s.ByOrigin != nil && l.cfg.Ban() != nil:
		// After a rotation the origin takes a revoked tablet for a stranger. Only the refusal to renew it had the cause.
		s.overruled, s.byOriginAt = false, time.Now()
	case wire.CredentialRefused(err):
		s.ByOrigin, s.overruled = fmt.Errorf("the origin refused this tablet: %w", err), false
		s.byOriginAt = time.Now()
	}
}

// ForbiddenByOrigin is given each 403 over cellular, before its call returns.
func (l *Links) ForbiddenByOrigin(refusal error) {
	l.cfg.OnForbidden(refusal)
	l.NoteOriginsAnswer(refusal)
}

// NoteSitesAnswer takes the outcome of a hello or the failure of a look-up, and keeps it if the tablet's own credential was refused.
func (l *Links) NoteSitesAnswer(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.refusals
	switch {
	case err == nil:
		s.BySite, s.overruled = nil, false
		if l.site != nil {
			l.site.welcomed.Store(true)
		}
	case wire.CredentialRefused(err):
		if s.BySite == nil {
			slog.Warn("an access point refuses this tablet", "error", err)
		}
		s.BySite, s.BySiteAt = fmt.Errorf("an access point refused this tablet: %w", err), time.Now()
	}
}

// NoteViewBegun forgets the origin's refusal: whatever that has said, a film can start.
func (l *Links) NoteViewBegun() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals.ByOrigin = nil
}

// AgeRefusals makes those so far too old to end a wait, since the credential may be a new one.
func (l *Links) AgeRefusals() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals.byOriginAt, l.refusals.BySiteAt = time.Unix(0, 0), time.Unix(0, 0)
}

// IsAppealDue reports a 403 of the origin's that has not been questioned for some time, and notes that it is now.
func (l *Links) IsAppealDue(every time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	isDue := wire.Status(l.refusals.ByOrigin) == http.StatusForbidden && time.Since(l.refusals.Appealed) >= every
	if isDue {
		l.refusals.Appealed = time.Now()
	}
	return isDue
}

// IsRefusedByOrigin reports that the origin's last word on the credential was a refusal.
func (l *Links) IsRefusedByOrigin() bool { return l.refusalsNow().ByOrigin != nil }

// Refusal says why the tablet's credential is of no use, if so.
func (l *Links) Refusal() error {
	s := l.refusalsNow()
	return cmp.Or(s.ByOrigin, s.standingBySite(), l.cfg.Ban())
}

// IsShutOut reports a tablet whose credential is refused, with no cellular by which the origin could say otherwise.
func (l *Links) IsShutOut() bool { return l.Refusal() != nil && !l.HasCellular() }

// IsBeingTurnedAway is IsShutOut, unless that rests on an access point that the tablet has left, which may only have been out of date.
func (l *Links) IsBeingTurnedAway() bool {
	s := l.refusalsNow()
	left := s.ByOrigin == nil && !s.BySiteAt.IsZero() && time.Since(s.BySiteAt) >= RefusalLasts
	return !left && l.IsShutOut()
}

// refusedSince gives the refusal if every link that the tablet has now has brought one since a time.
func (l *Links) refusedSince(since time.Time) error {
	s := l.refusalsNow()
	byOrigin := s.ByOrigin != nil && s.byOriginAt.After(since)
	byAP := s.standingBySite() != nil && s.BySiteAt.After(since)
	switch {
	case l.cfg.Bundle.Behind() && l.cfg.Ban() == nil: // Its credential is being renewed.
	case byOrigin && (byAP || l.InRange() == nil), byAP && !l.HasCellular():
		return l.Refusal()
	}
	return nil
}
