package tablet

import (
	"context"
	"log/slog"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// pass shows servers that a view of an edition began while its title was open. It may be nil.
func (e *edition) pass() originapi.Pass {
	lookup := e.lookup.Load()
	if lookup == nil {
		return nil
	}
	return *lookup
}

// sendManifest lets an access point that has lost the origin relay a title from its neighbours. It sends an edition once
// in a contact, unless the access point had no room for it. The caller holds the lock.
func (r *radio) sendManifest(e *edition) (ended <-chan struct{}) {
	t := r.tablet
	if r.manifests[e] != nil {
		return r.manifests[e]
	}
	if r.manifests == nil {
		r.manifests = map[*edition]chan struct{}{}
	}
	done := make(chan struct{})
	r.manifests[e] = done
	t.spawn(func() {
		defer close(done)
		lookup := e.lookup.Load()
		if lookup == nil || !e.isWhole() {
			return
		}
		err := r.client.Manifest(r.ctx, apapi.SignedManifest{Lookup: *lookup, Manifest: e.fullest().encoded})
		if err != nil {
			slog.Debug("an access point did not take the manifest", "error", err)
		}
		if wire.Overloaded(err) {
			t.mu.Lock()
			defer t.mu.Unlock()
			delete(r.manifests, e)
		}
	})
	return done
}

// awaitManifest answers a welcome that asks for the manifest. A long one goes on after ctx has ended.
func (r *radio) awaitManifest(ctx context.Context, e *edition) {
	r.tablet.mu.Lock()
	select {
	case <-r.manifests[e]: // The access point has lost it again.
		delete(r.manifests, e)
	default:
	}
	ended := r.sendManifest(e)
	r.tablet.mu.Unlock()
	select {
	case <-ended:
	case <-ctx.Done():
	}
}
