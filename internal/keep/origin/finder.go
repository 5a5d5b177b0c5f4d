package origin

import (
	"cmp"
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// hintedConnections is as many as a node takes.
	hintedConnections = 1 << 17
	// recentVersions is a city's catalogue. Any others are searched after these.
	recentVersions = 1 << 13
)

// A finder finds the version of a chunk that is asked for by its hash alone. An index would
// take gigabytes, so it searches the outlines: the one that the connection last used, then those that others did, then all.
type finder struct {
	ofConnection *lru.Cache[string, title.Hash]
	recent       *lru.Cache[title.Hash, struct{}]
	outlines     *lru.Cache[title.Hash, []byte]
	// searches keeps hashes that nothing has from taking more than one core.
	searches *wire.Gate
}

func newFinder(shed func(work string)) *finder {
	f := &finder{searches: wire.NewGate(1, gateWait, func() { shed("search") })}
	f.ofConnection, _ = lru.New[string, title.Hash](hintedConnections) // The sizes are valid.
	f.outlines, _ = lru.New[title.Hash, []byte](keptOutlines)
	f.recent, _ = lru.New[title.Hash, struct{}](recentVersions)
	return f
}

// expect notes that a connection is likely to ask for the chunks of a manifest.
func (f *finder) expect(connection string, manifest title.Hash) {
	f.ofConnection.Add(connection, manifest)
	f.recent.Add(manifest, struct{}{})
}

// find reports whether has accepts any of all the manifests. It fails only if none is accepted, and one could not be tried.
func (f *finder) find(ctx context.Context, connection string, all func() []title.Hash, has func(manifest title.Hash) (bool, error)) (bool, error) {
	var failure error
	tried := map[title.Hash]bool{}
	try := func(manifest title.Hash) bool {
		if tried[manifest] {
			return false
		}
		tried[manifest] = true
		found, err := has(manifest)
		failure = cmp.Or(failure, err)
		if found {
			f.expect(connection, manifest)
		}
		return found
	}
	last, hinted := f.ofConnection.Get(connection)
	if hinted && try(last) {
		return true, nil
	}
	turn := searchTurn{gate: f.searches}
	defer turn.leave()
	for _, list := range []func() []title.Hash{f.newestFirst, all} {
		found, err := turn.search(ctx, list, try)
		if found || err != nil {
			return found, err
		}
	}
	return false, failure
}

func (f *finder) newestFirst() []title.Hash {
	manifests := f.recent.Keys()
	slices.Reverse(manifests)
	return manifests
}

// slowStep is far longer than the search of an outline that is in memory. A step that takes longer waits for a disk or a peer.
const slowStep = 50 * time.Millisecond

// A searchTurn is one search's turn, which it gives up while it only waits.
type searchTurn struct {
	gate *wire.Gate
	held bool
}

func (t *searchTurn) search(ctx context.Context, list func() []title.Hash, try func(title.Hash) bool) (bool, error) {
	err := t.enter(ctx)
	if err != nil {
		return false, err
	}
	for _, manifest := range list() {
		err := t.enter(ctx)
		if err != nil {
			return false, err
		}
		giveUp := time.AfterFunc(slowStep, t.gate.Leave)
		found := try(manifest)
		t.held = giveUp.Stop()
		if found {
			return true, nil
		}
	}
	return false, nil
}

func (t *searchTurn) enter(ctx context.Context) (err error) {
	if !t.held {
		err = t.gate.Enter(ctx)
		t.held = err == nil
	}
	return err
}

func (t *searchTurn) leave() {
	if t.held {
		t.gate.Leave()
	}
}
