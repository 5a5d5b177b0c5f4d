package tablet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

// revocations is the newest list that an access point has passed on. The origin signs it, so any may.
type revocations struct {
	trust.Revocations
	list trust.RevocationList
	// askedOf lets each connection be asked once.
	askedOf *radio
	// refusal says why the last access point did not accept the tablet's credential, if it didn't.
	refusal error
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
	}
}

// refreshRevocations downloads the list of the access point in range, if it says that it is newer.
func (t *Tablet) refreshRevocations(theirs trust.ListVersion) {
	if r := t.radio; t.revoked.list.Version.Less(theirs) && t.revoked.askedOf != r {
		t.revoked.askedOf = r
		t.spawn(func() { t.fetchRevocations(r.ctx, r.client) })
	}
}

func (t *Tablet) fetchRevocations(ctx context.Context, client *apapi.Client) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	list, err := client.Revocations(ctx, t.cfg.Bundle)
	if err != nil {
		slog.Debug("no list of revoked access points", "ap", client.Identity().Name, "error", err)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.revoked.list.Version.Less(list.Version) {
		t.takeRevocations(ctx, list)
	}
	if r := t.radio; r != nil && t.revoked.Revoked(r.client.Identity()) {
		t.lose(r)
	}
}

// takeRevocations puts a newer list in force. If a restore has undone some of the tablet's own, that
// stays in force too, and is handed back to the origin.
func (t *Tablet) takeRevocations(ctx context.Context, list *trust.RevocationList) {
	own := t.revoked.list
	merged, undone := own.After(list)
	if !undone {
		t.revoked.use(list)
		t.saveRevocations(list)
		return
	}
	t.revoked.Replace(merged)
	if t.origin == nil {
		return
	}
	t.spawn(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerWithin)
		defer cancel()
		_ = t.origin.Reinstate(ctx, &own) // It is tried again at the next access point.
	})
}

func (r *revocations) use(list *trust.RevocationList) {
	r.list = *list
	r.Replace(list)
}

// revocationsFile, in the spool, keeps a revoked access point from fooling a tablet that has restarted.
const revocationsFile = "revocations"

// saveRevocations does not sync, since it holds the lock. A torn file fails its signature.
func (t *Tablet) saveRevocations(list *trust.RevocationList) {
	if t.cfg.Spool == "" {
		return
	}
	encoded, err := wire.CBOR.Marshal(list.Notice)
	if err == nil {
		err = os.WriteFile(filepath.Join(t.cfg.Spool, revocationsFile), encoded, 0o600)
	}
	if err != nil {
		slog.Warn("a restart would forget which access points are revoked", "error", err)
	}
}

func (t *Tablet) recallRevocations() {
	list, err := readRevocations(filepath.Join(t.cfg.Spool, revocationsFile), t.cfg.Bundle.WithRetired())
	switch {
	case err == nil:
		t.revoked.use(list)
		t.revoked.outdateRetired(t.cfg.Bundle)
	case !errors.Is(err, fs.ErrNotExist):
		slog.Warn("no revocations are known until an access point is met", "error", err)
	}
}

func readRevocations(path string, bundle *Bundle) (*trust.RevocationList, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var notice trust.Signed
	err = wire.CBOR.Unmarshal(encoded, &notice)
	if err != nil {
		return nil, err
	}
	return bundle.OpenNotice(notice)
}
