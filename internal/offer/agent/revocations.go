package agent

import (
	"context"
	"math/rand/v2"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// wantedRevocations gives the version of the list whose changes the origin should send.
func (a *Agent) wantedRevocations() trust.ListVersion {
	if a.config.Revocations != nil {
		return a.config.Revocations.Wants()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.listVersion
}

// hearAccess takes the part of some news that says who may be let in.
func (a *Agent) hearAccess(news *fleetapi.News, from source) {
	a.config.Passes.hear(news, from)
	if news.OpenCatalogue != nil {
		a.takeOpenness(*news.OpenCatalogue, from)
	}
	if news.Revocations != nil {
		a.takeRevocations(news.Revocations)
	} else if a.config.Revocations != nil {
		_ = a.config.Revocations.Flush() // A failure was logged when it first came.
	}
}

// FollowAccess keeps only a Config's Revocations, Openness and Passes up with the origin, until ctx ends. It is for an access
// point that has yet to learn its index, as most do before the first heartbeat.
func FollowAccess(ctx context.Context, config Config) {
	a := New(config)
	for pause.For(ctx, heartbeat) {
		a.askAccess(ctx, 0)
	}
}

// CatchUp returns nil once the revocations are no older than a stream would keep them. Without one it asks the
// origin, at most once a heartbeat. Call it only when the origin has just answered, so that it adds nothing to an outage.
func (a *Agent) CatchUp(ctx context.Context) error {
	if a.Connected() {
		return nil
	}
	err := a.catchingUp.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer a.catchingUp.Release(1)
	began := time.Now()
	if began.Sub(a.caughtUpAt) < heartbeat {
		return nil
	}
	err = a.fetchAccess(ctx)
	if err == nil {
		a.caughtUpAt = began
	}
	return err
}

// fetchAccess asks one node who may be let in.
func (a *Agent) fetchAccess(ctx context.Context) error {
	var news fleetapi.News
	err := a.config.Origin.Ask(ctx, wire.CBOR, fleetapi.PathAccess, a.wantedRevocations(), &news)
	a.hearAccess(&news, fromStandIn)
	a.inbox.put(&news)
	return err
}

// askAccess stands in for the stream of an access point that the origin doesn't know or refuses, as after a restore, for about the given
// time. Such a one still serves, so it must hear of revocations, and it may be the only one that knows those which were undone.
func (a *Agent) askAccess(ctx context.Context, wait time.Duration) {
	for end := time.Now().Add(wait); ; {
		err := a.fetchAccess(ctx)
		if err == nil && a.config.Revocations != nil {
			err = a.config.Revocations.HandBack(ctx, a.config.Origin.Reinstate)
		}
		if err != nil {
			a.config.Log.Debug("the revocations may not be the origin's", "error", err)
		}
		if !pause.For(ctx, min(heartbeat, time.Until(end))) || time.Now().After(end) {
			return
		}
	}
}

// askAccessOnce fills the pause after a node has answered that it takes no streams. It or another may still
// answer lookups. With no majority none can tell whether its list is the latest, so each is asked. Asking only once
// spares an origin that has the whole fleet waiting for it.
func (a *Agent) askAccessOnce(ctx context.Context, wait time.Duration) {
	end := time.Now().Add(wait)
	asking, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	a.askEveryNode(asking)
	pause.For(ctx, time.Until(end))
}

// askEveryNode takes each one's word on who may be let in, as it comes.
func (a *Agent) askEveryNode(ctx context.Context) {
	urls := a.config.Origin.URLs
	answers := make(chan *fleetapi.News, len(urls))
	for _, url := range urls {
		go func() { answers <- a.askNode(ctx, url) }()
	}
	for range urls {
		news := <-answers
		a.hearAccess(news, fromStandIn)
		a.inbox.put(news)
	}
}

// askNode gives one node's word on who may be let in, which is empty if it has given none.
func (a *Agent) askNode(ctx context.Context, url string) *fleetapi.News {
	news, node := new(fleetapi.News), &originapi.Client{URLs: []string{url}, HTTP: a.config.Origin.HTTP}
	if node.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathAccess, a.wantedRevocations(), news) != nil {
		return new(fleetapi.News)
	}
	return news
}

func (a *Agent) takeRevocations(list *trust.RevocationList) {
	if a.config.Revocations == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.listVersion = list.Version
		return
	}
	err := a.config.Revocations.Hear(list)
	if err != nil {
		a.config.Log.Warn("the revocations were not taken, or a restart would forget them", "error", err)
	}
	// A node sends the whole list once, and one that lagged had none that would do. Its changes show that it is catching up.
	if !list.Whole() && a.wantedRevocations() == (trust.ListVersion{}) {
		a.askAgain.Store(true)
	}
}

// handBack gives a restored origin the revocations that it lacks, until ctx ends.
func (a *Agent) handBack(ctx context.Context) {
	ledger := a.config.Revocations
	for ctx.Err() == nil {
		err := ledger.HandBack(ctx, a.config.Origin.Reinstate)
		if err == nil {
			select {
			case <-ctx.Done():
			case <-ledger.Restored():
			}
		} else if pause.For(ctx, rand.N(longestPause)) {
			a.config.Log.Warn("can't hand back the revocations from before a restore yet", "error", err)
		}
	}
}
