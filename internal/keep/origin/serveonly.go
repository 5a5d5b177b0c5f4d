package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/keep/origin/upstream"
	"velmora.example/roadside.git/internal/media/title"
)

// A node that only serves answers with the same code as any other. Its etcd and its stores are the voting nodes'.

// DefaultCacheBytes is that of Config.
const DefaultCacheBytes = 20e9

const (
	// cutOffAfter outlasts an election.
	cutOffAfter   = 3 * time.Second
	askAgainEvery = 250 * time.Millisecond
	// fetchesPerCore is few, so that on a full link the first to be asked for come soon, instead of all late.
	fetchesPerCore = 4
)

func (c *Config) completeServeOnly() error {
	c.ServeOnly, c.CacheBytes = originapi.HostPort(c.ServeOnly), cmp.Or(c.CacheBytes, DefaultCacheBytes)
	host, port, _ := net.SplitHostPort(c.ServeOnly) // HostPort made it so.
	switch {
	case host == "" || net.ParseIP(host).IsUnspecified() || strings.ContainsAny(c.ServeOnly, " ,"):
		return fmt.Errorf("--serve-only takes the one address at which devices reach this node, not %q", c.ServeOnly)
	case len(c.Peers) == 0 || slices.Contains(c.Peers, c.ServeOnly):
		return errors.New("a node that only serves needs the voting nodes, and no others, in --peers")
	case c.Number != 0 || c.S3 != nil || c.Etcd != nil:
		return errors.New("a node that only serves takes no --node, --s3 or --etcd: it asks the voting nodes")
	case c.CacheBytes < 0:
		return errors.New("--cache-gb must be above 0")
	}
	c.Listen = cmp.Or(c.Listen, ":"+port)
	return nil
}

// A borrower is what a node that only serves has in place of etcd and packs.
type borrower struct {
	node     *Node
	voters   *originapi.Client
	cache    *upstream.Cache
	misses   *upstream.Misses
	metadata atomic.Pointer[upstream.Metadata]
}

// openBorrower gives the node's stores too.
func openBorrower(ctx context.Context, n *Node) (*borrower, *stores, error) {
	c := &n.config
	locked, err := c.lockFolder(ctx)
	if err != nil {
		return nil, nil, err
	}
	b := &borrower{node: n, voters: originapi.New(c.Peers, n.credential, originapi.Options{Dial: wire.DialProbing, IdleConnections: mostLookups})}
	b.cache, err = upstream.OpenCache(filepath.Join(c.Dir, "cache"), c.CacheBytes)
	if err != nil {
		return nil, nil, errors.Join(err, locked.Close())
	}
	b.misses = upstream.NewMisses(runtime.GOMAXPROCS(0)*fetchesPerCore, func() { n.shed("miss") })
	locked.titles = &upstream.Store{Shelf: string(catalogue.Titles), Voters: b.voters, Cache: b.cache, Misses: b.misses}
	locked.blobs = &upstream.Store{Shelf: string(catalogue.Blobs), Voters: b.voters, Cache: b.cache, Misses: b.misses}
	return b, locked, nil
}

// run serves until ctx ends. After a restore it begins again, with nothing in memory.
func (b *borrower) run(ctx context.Context) error {
	defer b.voters.Close()
	for {
		history, forget := context.WithCancelCause(ctx)
		metadata := upstream.NewMetadata(b.voters, forget)
		b.metadata.Store(metadata)
		err := b.node.serve(history, metadata.Client())
		forget(err)
		if ctx.Err() != nil {
			return nil //nolint:nilerr // It was told to stop.
		}
		if !errors.Is(context.Cause(history), upstream.ErrOtherHistory) {
			return err
		}
		b.node.config.Log.Warn("reading the catalogue anew", "cause", upstream.ErrOtherHistory)
		b.node.confirmed.Store(nil)
	}
}

// followPurges sweeps the cache at once, and again after each, until ctx ends.
func (b *borrower) followPurges(ctx context.Context, titles *catalogue.Catalogue) {
	var swept time.Time
	for running := true; running; running = pause.For(ctx, time.Second) {
		purged := titles.Library.LastPurge()
		if !purged.Equal(swept) {
			b.sweep(ctx, titles)
		}
		swept = purged
	}
}

// sweep drops from the cache all that the catalogue is not known to name.
func (b *borrower) sweep(ctx context.Context, titles *catalogue.Catalogue) {
	cached := b.cache.Hashes()
	if len(cached) == 0 {
		return
	}
	search := b.node.outlines.Search(cached)
	for _, manifest := range titles.Roots(catalogue.Titles) {
		_ = search.In(ctx, manifest) // The voting nodes have whatever is dropped in error.
	}
	if ctx.Err() != nil {
		return
	}
	isChunk := setOf(search.Found)
	isNamed := func(hash title.Hash) bool {
		return isChunk[hash] || titles.Library.HasManifest(hash) || titles.Shelves.HasBlob(hash)
	}
	b.cache.Forget(slices.DeleteFunc(cached, isNamed))
}

// askWhileCutOff ends a run of failures, which look-ups can't once they are refused. A watch that lives shows no majority.
func (b *borrower) askWhileCutOff(ctx context.Context) {
	for pause.For(ctx, askAgainEvery) {
		if b.failure(0) != nil {
			_ = b.node.catchUp(ctx) // The metadata notes the outcome.
		}
	}
}

// failure says why no voting node has answered for so long, if none has.
func (b *borrower) failure(lasting time.Duration) error {
	metadata := b.metadata.Load()
	if metadata == nil {
		return nil
	}
	return metadata.Failure(lasting)
}

func (b *borrower) problem() string {
	failure := b.failure(0)
	if failure != nil {
		return "waiting for a voting node: " + failure.Error()
	}
	return "loading the catalogue"
}

// admit gives a 503 for each request that the caller should take to a voting node.
func (b *borrower) admit(next http.Handler) wire.Handler {
	// Only a node with a vote can answer for a revocation later.
	forVoters := []string{originapi.PathEnrol, originapi.PathReturn, originapi.PathReinstate}
	if b.node.config.LongestLease == 0 {
		forVoters = append(forVoters, originapi.PathGrant)
	}
	aboutItself := []string{wire.PathHealth, wire.PathReady, routes.Metrics.Path}
	next = wire.WithProgress(next) // for those who wait for a miss
	return func(w http.ResponseWriter, r *http.Request) error {
		caller, _ := trust.Peer(r.TLS)
		isDevice := !caller.Role.IsStaff() && caller.Role != trust.RoleOrigin
		switch {
		case slices.Contains(aboutItself, r.URL.Path):
		case !isDevice || slices.Contains(forVoters, r.URL.Path):
			return wire.Errorf(http.StatusServiceUnavailable, "this node only serves: ask %s", strings.Join(b.node.config.Peers, " or "))
		case r.URL.Path == originapi.PathLookup && b.failure(cutOffAfter) != nil: // One of them may answer with no majority.
			return b.node.notReady()
		}
		next.ServeHTTP(w, r)
		return nil
	}
}

// lend adds the routes that nodes which only serve call.
func (s *router) lend(lender upstream.Lender) {
	lender.Routes(s.mux, s.peersOnly)
	for name, shelf := range map[catalogue.Shelf]*replica.Shelf{catalogue.Titles: s.titles, catalogue.Blobs: s.blobs} {
		open := func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
			return s.gates.read(ctx, shelf, hash)
		}
		serve := func(w http.ResponseWriter, r *http.Request) error { return serveObject(w, r, open) }
		s.mux.Handle("GET "+upstream.PathObjects+string(name)+"/{hash}", s.peersOnly(wire.Handler(serve)))
	}
}
