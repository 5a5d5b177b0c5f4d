package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	tablet *Tablet
	ledger *revocation.Ledger
	// asked lets each connection be asked once for each version.
	asked asking
	// told is the last connection that was given the list.
	told *radio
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
func (rs *revocations) hearOut(ctx context.Context, client *apapi.Client) {
	rs.fetch(ctx, client)
	client.Close()
	if rs.Revoked(client.Identity()) {
		pause.For(ctx, downloadRetry)
	}
}

// noteRefusal takes the outcome of a hello or the failure of a look-up, and keeps it if the tablet's own credential was refused.
func (rs *revocations) noteRefusal(err error) {
	switch {
	case err == nil:
		rs.refusal = nil
	case wire.CredentialRefused(err):
		if rs.refusal == nil {
			slog.Warn("an access point refuses this tablet", "error", err)
		}
		rs.refusal = fmt.Errorf("an access point refused this tablet: %w", err)
		rs.refusedAt = time.Now()
	}
}

// refresh downloads what is new in the list of the access point in range, if it says that there is any.
func (rs *revocations) refresh(theirs trust.ListVersion) {
	t := rs.tablet
	r, ledger := t.radio, rs.ledger
	ask := asking{radio: r, version: theirs}
	due := ledger.Version().Less(theirs) || ledger.Owed()
	if !due || rs.asked == ask || rs.fetching == r {
		return
	}
	rs.asked, rs.fetching = ask, r
	t.spawn(func() {
		for !rs.fetch(r.ctx, r.client) && pause.For(r.ctx, downloadRetry) {
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if rs.fetching == r {
			rs.fetching = nil
		}
	})
}

// tell gives the list to an access point that is behind and asks for it, once for each connection.
func (rs *revocations) tell(theirs trust.ListVersion, wanted *trust.ListVersion) {
	t := rs.tablet
	r, ledger := t.radio, rs.ledger
	if wanted == nil || rs.told == r || !theirs.Less(ledger.Version()) {
		return
	}
	rs.told = r
	t.spawn(func() {
		_ = r.client.TellRevocations(r.ctx, ledger.Notices(*wanted)) // It goes on asking.
	})
}

// fetch reports whether the access point answered. A long list may take any time: the client gives up on silence.
func (rs *revocations) fetch(ctx context.Context, client *apapi.Client) (answered bool) {
	t := rs.tablet
	ledger := rs.ledger
	lists, err := client.Revocations(ctx, ledger.Version())
	if err != nil {
		slog.Debug("no list of revoked access points", "ap", client.Identity().Name, "error", err)
		return false
	}
	rs.take(lists)
	t.mu.Lock()
	defer t.mu.Unlock()
	if r := t.radio; r != nil && rs.Revoked(r.client.Identity()) {
		r.lose()
	}
	if r := t.radio; ledger.Owed() {
		t.spawn(func() { rs.handBack(r) })
	}
	return true
}

// take puts lists in force, for which a disk that hangs holds it up only briefly. The tablet's stop waits for the writes.
func (rs *revocations) take(lists []*trust.RevocationList) {
	var room sync.WaitGroup
	room.Go(rs.tablet.spool.leaveRoom)
	revocation.AwaitDisk(room.Wait)
	err := rs.ledger.Hear(lists...)
	if err != nil && !errors.Is(err, trust.ErrBadSignature) { // That is usual from one that is behind with the keys.
		slog.Warn("the revoked access points were not taken, or a restart would forget them", "error", err)
	}
	rs.tablet.tasks.Go(func() {
		room.Wait()
		_ = rs.ledger.Settle() // A write that is slow has been logged.
	})
}

// handBack gives a restored origin the revocations that it lacks, over cellular or else through the access point, which
// may only say that it has passed them on. It is tried again at the next access point.
func (rs *revocations) handBack(r *radio) {
	t := rs.tablet
	if !rs.handing.TryLock() {
		return
	}
	defer rs.handing.Unlock()
	ledger := rs.ledger
	handed := t.origin != nil && ledger.HandBack(t.life, t.origin.Reinstate) == nil
	if !handed && r != nil {
		_ = ledger.HandBack(r.ctx, r.client.Reinstate)
	}
}

// revocationsFile, in the spool, keeps a revoked access point from fooling a tablet that has restarted.
const revocationsFile = "revocations"

func (rs *revocations) recall() {
	err := rs.ledger.Load()
	if err != nil {
		slog.Warn("no revocations are known until an access point is met", "error", err)
	}
}
