package tablet

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// standing is what the tablet has last learned of its own fitness. The tablet's lock guards it.
type standing struct {
	// refusal is the origin's, of the tablet's credential.
	refusal error
	// overruled is set if the origin has accepted the credential since access points began to refuse it.
	overruled bool
	// unwritable is set if the last view, or the meter, could not be saved.
	unwritable bool
	// unanswered names the title of the last look-up, if that failed.
	unanswered string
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
		t.standing.refusal, t.standing.overruled = nil, t.revoked.refusal != nil
	case wire.CredentialRefused(err):
		t.standing.refusal, t.standing.overruled = fmt.Errorf("the origin refused this tablet: %w", err), false
	}
}

// refusalByAP gives nil if the origin knows better: an access point may not have heard that a tablet was enrolled again.
func (t *Tablet) refusalByAP() error {
	if t.standing.overruled {
		return nil
	}
	return t.revoked.refusal
}

func (t *Tablet) refusal() error { return cmp.Or(t.standing.refusal, t.refusalByAP()) }

// isShutOut reports a tablet whose credential is refused, with no cellular by which the origin could say otherwise.
func (t *Tablet) isShutOut() bool { return t.refusal() != nil && !t.hasCellular() }

func (t *Tablet) noteLookUp(name string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.standing.unanswered = ""
	if err != nil {
		t.standing.unanswered = name
	}
}

// checkLookUps asks again, if the last look-up has failed. The caller doesn't hold the lock.
func (t *Tablet) checkLookUps(ctx context.Context) error {
	const patience = 2 * time.Second
	t.mu.Lock()
	name := t.standing.unanswered
	t.mu.Unlock()
	if name == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := t.lessee.lookUp(ctx, name)
	t.noteLookUp(name, err)
	if err != nil {
		return fmt.Errorf("the tablet can't ask the origin for a title: %w", err)
	}
	return nil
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
