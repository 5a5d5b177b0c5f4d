package tablet

import (
	"context"
	"log/slog"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/trust"
)

// revocations is the newest list that an access point has passed on. The origin signs it, so any may.
type revocations struct {
	trust.Revocations
	version trust.ListVersion
	// askedOf lets each connection be asked once.
	askedOf *radio
}

// trusts reports whether an access point may hear what the tablet wants. One that looks revoked may
// have been enrolled anew since, and gets to show a list that says so.
func (t *Tablet) trusts(ctx context.Context, client *apapi.Client) bool {
	if t.revoked.Revoked(client.Identity()) {
		t.fetchRevocations(ctx, client)
	}
	return !t.revoked.Revoked(client.Identity())
}

// refreshRevocations downloads the list of the access point in range, if it says that it is newer.
func (t *Tablet) refreshRevocations(theirs trust.ListVersion) {
	if r := t.radio; t.revoked.version.Less(theirs) && t.revoked.askedOf != r {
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
	if t.revoked.version.Less(list.Version) {
		t.revoked.version = list.Version
		t.revoked.Replace(list)
	}
	if r := t.radio; r != nil && t.revoked.Revoked(r.client.Identity()) {
		t.lose(r)
	}
}
