package agent

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// hearAccess takes the part of some news that says who may be let in, unless the access point must not follow its node.
func (a *Agent) hearAccess(news *fleetapi.News, from source) error {
	err := a.list.meet(news)
	if news.List != nil && (from != fromAnyNode || err == nil) {
		a.config.Passes.noteCluster(err == nil)
	}
	if err != nil {
		return err
	}
	err = a.list.hear(news)
	if err != nil {
		a.config.Log.Warn("the origin's list of what is withheld was not taken", "error", err)
	}
	a.config.Passes.hear(news, from)
	if news.OpenCatalogue != nil {
		a.takeOpenness(*news.OpenCatalogue, from)
	}
	return nil
}

// FollowAccess keeps only a Config's List, Openness and Passes up with the origin, until ctx ends. It is for an access
// point that has yet to learn its index, as most do before the first heartbeat.
func FollowAccess(ctx context.Context, config Config) {
	a := New(config)
	for pause.For(ctx, heartbeat) {
		a.askAccess(ctx, 0)
	}
}

// CatchUp returns nil once the list is no older than a stream would keep it. Without one it asks the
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
	err := a.config.Origin.Ask(ctx, wire.CBOR, fleetapi.PathAccess, a.list.wants(), &news)
	if err != nil {
		return err
	}
	return a.hearAccess(&news, fromStandIn)
}

// askAccess stands in for the stream of an access point that the origin doesn't know or refuses, as after a restore, for about the given
// time. Such a one still serves, so it must hear what is withheld, and it may be the only one that knows what the restore undid.
func (a *Agent) askAccess(ctx context.Context, wait time.Duration) {
	for end := time.Now().Add(wait); ; {
		err := a.fetchAccess(ctx)
		if err == nil {
			err = a.list.handBack(ctx, a.config.Origin)
		}
		if err != nil {
			a.config.Log.Debug("the list of what is withheld may not be the origin's", "error", err)
		}
		if !pause.For(ctx, min(heartbeat, time.Until(end))) || !time.Now().Before(end) {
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
		_ = a.hearAccess(<-answers, fromStandIn) // The next stream tells why a node is not followed.
	}
}

// askNode gives one node's word on who may be let in, which is empty if it has given none.
func (a *Agent) askNode(ctx context.Context, url string) *fleetapi.News {
	news, node := new(fleetapi.News), &originapi.Client{URLs: []string{url}, HTTP: a.config.Origin.HTTP}
	if node.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathAccess, a.list.wants(), news) != nil {
		return new(fleetapi.News)
	}
	return news
}
