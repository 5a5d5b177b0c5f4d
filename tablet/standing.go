package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// standing is what the tablet has last learned of its own fitness. The tablet's lock guards it.
type standing struct {
	// refusal is the origin's, of the tablet's credential.
	refusal   error
	refusedAt time.Time
	// siteRefusal says why the last access point did not accept the credential, if it didn't.
	siteRefusal   error
	siteRefusedAt time.Time
	// appealed is when the origin was last asked whether its refusal stands.
	appealed time.Time
	// overruled is set if the origin has accepted the credential since access points began to refuse it.
	overruled bool
	// unwritable is set if the last view, or the meter, could not be saved.
	unwritable bool
	// lookedUp names the title of the last look-up, and lookUpFailure says why that failed, if it did.
	lookedUp      string
	lookUpFailure error
	// isAskingAgain is set while that is repeated, and askedAgain is raised afterwards.
	isAskingAgain bool
	askedAgain    signal
}

// noteOriginsWord takes the outcome of a call over cellular.
func (t *Tablet) noteOriginsWord(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.takeOriginsWord(err)
}

// takeOriginsWord is the same for a caller that holds the lock.
func (t *Tablet) takeOriginsWord(err error) {
	switch {
	case err == nil:
		t.standing.refusal, t.standing.overruled = nil, t.standing.siteRefusal != nil
	case wire.Status(err) == http.StatusUnauthorized && t.standing.refusal != nil && t.withheld.isBanned():
		// After a rotation the origin takes a revoked tablet for a stranger. Only the refusal to renew it had the cause.
		t.standing.overruled, t.standing.refusedAt = false, time.Now()
	case wire.CredentialRefused(err):
		t.standing.refusal, t.standing.overruled = fmt.Errorf("the origin refused this tablet: %w", err), false
		t.standing.refusedAt = time.Now()
	}
}

// forbiddenByOrigin is given each 403 over cellular, before its call returns.
func (t *Tablet) forbiddenByOrigin(refusal error) {
	t.withheld.refusedBy(t.withheld.origin, refusal)
	t.noteOriginsWord(refusal)
}

// noteSitesWord takes the outcome of a hello or the failure of a look-up, and keeps it if the tablet's own credential was refused.
func (s *standing) noteSitesWord(err error) {
	switch {
	case err == nil:
		s.siteRefusal = nil
	case wire.CredentialRefused(err):
		if s.siteRefusal == nil {
			slog.Warn("an access point refuses this tablet", "error", err)
		}
		s.siteRefusal, s.siteRefusedAt = fmt.Errorf("an access point refused this tablet: %w", err), time.Now()
	}
}

// appeal asks whether the origin's refusal still stands, since a restored one may refuse a sound credential until it has
// its list back. The caller doesn't hold the lock.
func (t *Tablet) appeal() {
	t.mu.Lock()
	isDue := wire.Status(t.standing.refusal) == http.StatusForbidden && time.Since(t.standing.appealed) >= appealEvery
	if isDue {
		t.standing.appealed = time.Now()
	}
	t.mu.Unlock()
	if isDue && t.origin != nil {
		_ = t.askIfAccepted(t.life) // The answer has been noted.
	}
	t.withheld.appeal()
}

// askIfAccepted makes one look-up over cellular, for the origin's word on the tablet's credential.
func (t *Tablet) askIfAccepted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	_, err := t.lookUpBy(ctx, t.origin, t.newQuestion(originapi.ListName))
	t.noteOriginsWord(err)
	return err
}

// refusalByAP gives nil if the origin knows better: an access point may not have heard that a tablet was enrolled again.
func (t *Tablet) refusalByAP() error {
	if t.standing.overruled {
		return nil
	}
	return t.standing.siteRefusal
}

func (t *Tablet) refusal() error {
	return cmp.Or(t.standing.refusal, t.refusalByAP(), t.withheld.ban())
}

// isShutOut reports a tablet whose credential is refused, with no cellular by which the origin could say otherwise.
func (t *Tablet) isShutOut() bool { return t.refusal() != nil && !t.hasCellular() }

// refusedSince gives the refusal if every link that the tablet has now has brought one since a time.
func (t *Tablet) refusedSince(since time.Time) error {
	byOrigin := t.standing.refusal != nil && t.standing.refusedAt.After(since)
	byAP := t.refusalByAP() != nil && t.standing.siteRefusedAt.After(since)
	switch {
	case t.cfg.Bundle.Behind() && !t.withheld.isBanned(): // Its credential is being renewed.
	case byOrigin && (byAP || t.radio == nil), byAP && !t.hasCellular():
		return t.refusal()
	}
	return nil
}

func (t *Tablet) noteLookUp(name string, err error) {
	if errors.Is(err, context.Canceled) { // Its player has left.
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.standing.lookedUp, t.standing.lookUpFailure = name, err
}

// checkLookUps asks again, if the last look-up has failed. That outlasts the check, so that a slow answer serves the
// next. The caller doesn't hold the lock.
func (t *Tablet) checkLookUps(ctx context.Context) error {
	const patience = 2 * time.Second
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.standing.lookUpFailure == nil || t.lessee.isRunning() {
		return nil
	}
	t.lookUpAgain()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = t.await(ctx, &t.standing.askedAgain) // Without an answer, the last failure stands.
	if t.standing.lookUpFailure != nil {
		return fmt.Errorf("the tablet can't ask the origin for a title: %w", t.standing.lookUpFailure)
	}
	return nil
}

func (t *Tablet) lookUpAgain() {
	s, name := &t.standing, t.standing.lookedUp
	if s.isAskingAgain {
		return
	}
	s.isAskingAgain = true
	t.spawn(func() {
		ctx, cancel := context.WithTimeout(t.life, openTimeout)
		defer cancel()
		_, err := t.lessee.lookUp(ctx, name)
		t.noteLookUp(name, err)
		t.mu.Lock()
		defer t.mu.Unlock()
		s.isAskingAgain = false
		s.askedAgain.raise()
	})
}

// checkSpoolWrites tries again to write, if that has failed. The caller doesn't hold the lock.
func (t *Tablet) checkSpoolWrites() error {
	t.mu.Lock()
	failed := t.standing.unwritable
	t.mu.Unlock()
	if !failed {
		return nil
	}
	err := t.claimant.saveMeter()
	if err == nil {
		err = t.spool.tryRoom()
	}
	t.noteViewSaved(err)
	if err != nil {
		return fmt.Errorf("the tablet can't save a new view: %w", err)
	}
	return nil
}

func (t *Tablet) noteViewSaved(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.standing.unwritable = err != nil
}
