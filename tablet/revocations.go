package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/revocation"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// revocations is the newest list that an access point has passed on. The origin signs it, so any may.
type revocations struct {
	trust.Revocations
	ledger *revocation.Ledger
	// asked lets each connection be asked once for each version.
	asked asking
	// fetching is the connection whose download is under way, and handing is held while lists go back to the origin.
	fetching *radio
	handing  sync.Mutex
	// refusal says why the last access point did not accept the tablet's credential, if it didn't.
	refusal   error
	refusedAt time.Time
}

type asking struct {
	radio   *radio
	version trust.ListVersion
}

// hearOut lets an access point that looks revoked show a list by which it has been enrolled anew. If it
// has none, it is left alone for a while.
func (t *Tablet) hearOut(ctx context.Context, client *apapi.Client) {
	t.fetchRevocations(ctx, client)
	client.Close()
	if t.revoked.Revoked(client.Identity()) {
		pause.For(ctx, downloadRetry)
	}
}

// noteRefusal takes the outcome of a hello, and keeps it if the tablet's own credential was refused.
func (t *Tablet) noteRefusal(err error) {
	status := wire.Status(err)
	switch {
	case err == nil:
		t.revoked.refusal = nil
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		if t.revoked.refusal == nil {
			slog.Warn("an access point refuses this tablet", "error", err)
		}
		t.revoked.refusal = fmt.Errorf("an access point refused this tablet: %w", err)
		t.revoked.refusedAt = time.Now()
	}
}

// refreshRevocations downloads what is new in the list of the access point in range, if it says that there is any.
func (t *Tablet) refreshRevocations(theirs trust.ListVersion) {
	r, ledger := t.radio, t.revoked.ledger
	ask := asking{radio: r, version: theirs}
	due := ledger.Version().Less(theirs) || ledger.Owed()
	if !due || t.revoked.asked == ask || t.revoked.fetching == r {
		return
	}
	t.revoked.asked, t.revoked.fetching = ask, r
	t.spawn(func() {
		for !t.fetchRevocations(r.ctx, r.client) && pause.For(r.ctx, downloadRetry) {
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.revoked.fetching == r {
			t.revoked.fetching = nil
		}
	})
}

// fetchRevocations reports whether the access point answered. A long list may take any time: the client gives up on silence.
func (t *Tablet) fetchRevocations(ctx context.Context, client *apapi.Client) (answered bool) {
	ledger := t.revoked.ledger
	lists, err := client.Revocations(ctx, ledger.Version())
	if err != nil {
		slog.Debug("no list of revoked access points", "ap", client.Identity().Name, "error", err)
		return false
	}
	t.takeRevocations(lists)
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.radio; r != nil && t.revoked.Revoked(r.client.Identity()) {
		t.lose(r)
	}
	if r := t.radio; ledger.Owed() {
		t.spawn(func() { t.handBack(r) })
	}
	return true
}

// takeRevocations puts lists in force, for which a disk that hangs holds it up only briefly. The tablet's stop waits for the writes.
func (t *Tablet) takeRevocations(lists []*trust.RevocationList) {
	var room sync.WaitGroup
	room.Go(t.spool.leaveRoom)
	revocation.AwaitDisk(room.Wait)
	err := t.revoked.ledger.Hear(lists...)
	if err != nil && !errors.Is(err, trust.ErrBadSignature) { // That is usual from one that is behind with the keys.
		slog.Warn("the revoked access points were not taken, or a restart would forget them", "error", err)
	}
	t.tasks.Go(func() {
		room.Wait()
		_ = t.revoked.ledger.Settle() // A write that is slow has been logged.
	})
}

// handBack gives a restored origin the revocations that it lacks, over cellular or else through the access point, which
// may only say that it has passed them on. It is tried again at the next access point.
func (t *Tablet) handBack(r *radio) {
	if !t.revoked.handing.TryLock() {
		return
	}
	defer t.revoked.handing.Unlock()
	ledger := t.revoked.ledger
	handed := t.origin != nil && ledger.HandBack(t.life, t.origin.Reinstate) == nil
	if !handed && r != nil {
		_ = ledger.HandBack(r.ctx, r.client.Reinstate)
	}
}

// revocationsFile, in the spool, keeps a revoked access point from fooling a tablet that has restarted.
const revocationsFile = "revocations"

func (t *Tablet) recallRevocations() {
	err := t.revoked.ledger.Load()
	if err != nil {
		slog.Warn("no revocations are known until an access point is met", "error", err)
	}
}
