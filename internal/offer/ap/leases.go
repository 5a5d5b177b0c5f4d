package ap

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/manifestdir"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/store"
)

// grantsAtOnce bounds the memory of the catalogues that are being passed on, which have about 1 MB each.
const grantsAtOnce = 4

// leases passes the origin's leases on to tablets, and finds the manifests of the views that begin by them.
type leases struct {
	*core
	upstream   *upstream
	neighbours *neighbours
	embargo    *embargo
	manifests  *manifests
	tracks     *tracks
	list       *withhold.Holder
	dir        manifestdir.Dir
	reads      *diskcall.Guard

	grants, lending *wire.Gate
	cards           knownCards
}

// Grant implements originapi.Grantor. When it succeeds, all that was withheld before the call is in force here.
func (l *leases) Grant(ctx context.Context, ask originapi.LeaseAsk) (grant originapi.Grant, err error) {
	ask.List = new(l.list.Wants())
	err = l.upstream.askAsViewer(ctx, func(ctx context.Context) (err error) {
		grant, err = l.upstream.origin.Grant(ctx, ask)
		return err
	})
	if err == nil {
		err = l.list.Take(grant.Withheld)
	}
	if err != nil {
		return originapi.Grant{}, err
	}
	grant.Withheld, grant.Revocations = nil, nil
	return grant, nil
}

// passGrant serves only tablets, since no other role's revocation waits for leases.
func (l *leases) passGrant(r *http.Request, ask originapi.LeaseAsk) (none originapi.Grant, err error) {
	err = l.grants.Enter(r.Context())
	if err != nil {
		return none, err
	}
	defer l.grants.Leave()
	grant, err := l.Grant(r.Context(), ask.From(r))
	if err != nil {
		return none, passedOn(err)
	}
	guard := l.embargo.guard
	_, err = guard.Caller(r, trust.RoleTablet)
	if err != nil && !guard.OpenCatalogue.Load() {
		return none, err
	}
	return grant, wire.Hold(r.Context(), int64(len(grant.Changes)))
}

// byPass lets a request for a blob that shows a pass have that version's manifest or card with no origin.
func (l *leases) byPass(serveBlob func(w http.ResponseWriter, r *http.Request, cleared originapi.Pass) error) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		grounds, err := originapi.ReadGrounds(r)
		if err != nil {
			return err
		}
		if len(grounds.Pass) > 0 && l.prepare(r, grounds.Pass) {
			return serveBlob(w, r, grounds.Pass)
		}
		return serveBlob(w, r, nil)
	}
}

// prepare reports whether the pass is good for the request's blob. It leaves to the origin whatever it can't do.
func (l *leases) prepare(r *http.Request, pass originapi.Pass) bool {
	hash, malformed := title.ParseHash(r.PathValue("hash"))
	lookup, err := pass.Verify(l.cfg.Credential.Bundle)
	if malformed != nil || err != nil || len(lookup.Tracks) == 0 {
		return false
	}
	l.embargo.takePass(r.Context(), l.embargo.contacts.clearance(r), pass, lookup, lookup.Tracks)
	if l.embargo.checkCleared(r, lookup.Tracks[0]) != nil {
		return false
	}
	item := manifestdir.Item{Manifest: lookup.Manifest, Card: hash != lookup.Manifest}
	blobs := l.manifests.blobs
	terms, _ := l.upstream.passes.Terms()
	originWillDo := (item.Card || !terms.Leases) && l.upstream.connected() // A manifest is asked for by lease only if it has been slow.
	isOfVersion := func() bool { return !item.Card || l.cards.has(item.Manifest, hash) }
	isReady := isOfVersion() && blobs.has(blobID(hash))
	if !originWillDo && !isReady {
		select {
		case <-r.Context().Done():
		case <-blobs.merged.DoChan(item.String()+hash.String(), func() (any, error) { return nil, l.cache(item, hash, lookup.Tracks) }):
		}
	}
	return isOfVersion()
}

// read gives an item from this access point's folder.
func (l *leases) read(item manifestdir.Item) ([]byte, error) {
	return diskcall.Get(l.reads, item, func() ([]byte, error) { return l.dir.Get(item) }, nil)
}

// cache puts an item among the blobs, from this access point's folder or a neighbour's.
func (l *leases) cache(item manifestdir.Item, hash title.Hash, tracks []chunk.TrackID) error {
	blobs := l.manifests.blobs
	leave, err := blobs.beginFetch()
	if err != nil {
		return err
	}
	defer leave()
	content, err := l.read(item)
	if err != nil {
		content, err = l.borrow(item, hash, tracks)
	}
	if err != nil {
		return err
	}
	if title.Sum(content) != hash {
		return title.ErrWrongBytes
	}
	if item.Card {
		l.cards.add(item.Manifest, hash)
	}
	return blobs.keep(store.Chunk{ID: blobID(hash), Size: int32(len(content)), Digest: hash}, bytes.NewReader(content))
}

func (l *leases) borrow(item manifestdir.Item, hash title.Hash, tracks []chunk.TrackID) ([]byte, error) {
	for _, neighbour := range l.holdersOfFirstChunks(tracks) {
		content, err := l.borrowFrom(neighbour, item, hash)
		if err == nil {
			return content, nil
		}
		l.log.Debug("a neighbour gave nothing for a lease", "peer", neighbour, "item", item, "error", err)
	}
	return nil, errSilentSource
}

// holdersOfFirstChunks gives a few at random.
func (l *leases) holdersOfFirstChunks(tracks []chunk.TrackID) (holders []int32) {
	for _, track := range tracks {
		l.tracks.locate(track)
		l.mu.Lock()
		if l.sources.Finder != nil {
			holders = l.sources.Finder.Holders(chunk.ID{Track: track}, holders)
		}
		l.mu.Unlock()
	}
	slices.Sort(holders)
	holders = slices.Compact(holders)
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders[:min(len(holders), relay.MostAsked)]
}

func (l *leases) borrowFrom(neighbour int32, item manifestdir.Item, hash title.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(l.life, trackWait)
	defer cancel()
	address, ok := l.neighbours.peerAddress(ctx, neighbour)
	if !ok {
		return nil, errSilentSource
	}
	silence := time.AfterFunc(peerWait, cancel)
	defer silence.Stop()
	lent, err := l.neighbours.peers.Kept(ctx, address, item.String())
	if err != nil {
		l.neighbours.peerFailed(neighbour, err)
		return nil, err
	}
	defer lent.Close()
	body := l.manifests.arrivals.begin(lent, cancel)
	defer body.end()
	return readVerified(io.TeeReader(body, watchdog{silence}), -1, hash)
}

// A watchdog puts its timer off at each write.
type watchdog struct{ *time.Timer }

func (w watchdog) Write(p []byte) (int, error) {
	w.Reset(peerWait)
	return len(p), nil
}

// lend answers a neighbour's borrowFrom.
func (l *leases) lend(w http.ResponseWriter, r *http.Request) error {
	item, err := manifestdir.ParseItem(r.PathValue("item"))
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	content, err := l.readToLend(r, item)
	if err != nil {
		apapi.Refuse(w, bidding.NotHeld)
		return nil //nolint:nilerr // The refusal is the answer.
	}
	l.manifests.uplink.pay(len(content))
	return writeBytes(w, content)
}

func (l *leases) readToLend(r *http.Request, item manifestdir.Item) ([]byte, error) {
	if !l.embargo.isTrusted(r) {
		return nil, errors.New("the borrower keeps no embargoes")
	}
	err := l.lending.Enter(r.Context())
	if err != nil {
		return nil, err
	}
	defer l.lending.Leave()
	content, err := l.read(item)
	if err != nil {
		return nil, err
	}
	return content, wire.Hold(r.Context(), int64(len(content)))
}
