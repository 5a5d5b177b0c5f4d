package ap

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/lease"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/manifestdir"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// Manifests take at most one part in manifestParts of the chunks' quota, beside it. That holds all of 8,000 films at 200 GB.
	manifestParts, leastManifestRoom = 100, 64 << 20
	// refreshPoll is how soon a new track table, or the switching on of leases, is noticed.
	refreshPoll = time.Second
)

// While leases are on, a manifestCache keeps the manifest and the card of each open title whose first chunk is placed
// here, in any track. So the map of holders finds them too.
type manifestCache struct {
	*core
	upstream *upstream
	filler   *filler
	leases   *leases

	// The rest belongs to follow.
	held *originapi.HeldLease
	// wanted has when each manifest last was. Tablets' leases may name it for a term after that.
	wanted map[title.Hash]time.Time
}

func newManifestCache(l *leases, filler *filler) *manifestCache {
	return &manifestCache{core: l.core, upstream: l.upstream, filler: filler, leases: l, held: originapi.NoLease(lease.Mark{}, nil), wanted: map[title.Hash]time.Time{}}
}

// A refreshCause changes when there may be more manifests to keep. A title that was filled ahead opens with no new table.
type refreshCause struct {
	table  placement.Digest
	opened int64
}

func (m *manifestCache) follow(ctx context.Context) {
	var due time.Time
	var refreshedFor refreshCause
	isEmptied := false
	for retry := refreshPoll; pause.For(ctx, refreshPoll); {
		terms, heard := m.upstream.passes.Terms()
		cause := refreshCause{m.table(), terms.Opened}
		switch {
		case !heard || !m.upstream.connected():
		case !terms.Leases && !isEmptied:
			_, _, err := m.leases.dir.Trim(func(title.Hash) bool { return false })
			isEmptied, due = err == nil, time.Time{}
		case !terms.Leases:
		case time.Now().After(due):
			isEmptied, refreshedFor = false, cause
			err := m.refresh(ctx)
			due, retry = time.Now().Add(retry+rand.N(retry)), min(2*retry, mapRetry)
			if err == nil {
				due, retry = time.Now().Add(lease.RenewAfter(m.held.Term)), refreshPoll
			} else {
				m.log.Debug("some manifests for leases are not kept yet", "error", err)
			}
		case cause != refreshedFor:
			refreshedFor, due = cause, time.Now().Add(min(rand.N(mapSpread), time.Until(due)))
		}
	}
}

func (m *manifestCache) table() placement.Digest {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.holder.Table()
}

func (m *manifestCache) holdsFirstChunk(track chunk.TrackID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.holder.Has(chunk.ID{Track: track})
}

// refresh takes a lease only for its catalogue, which has no title under embargo.
func (m *manifestCache) refresh(ctx context.Context) error {
	held, err := m.held.Renew(ctx, m.cfg.Credential.Bundle, m.leases)
	if err != nil {
		return err
	}
	m.held = held
	var current []title.Hash
	for _, entry := range held.Catalogue.Entries() {
		if slices.ContainsFunc(entry.Tracks, m.holdsFirstChunk) {
			current, m.wanted[entry.Manifest] = append(current, entry.Manifest), time.Now()
		}
	}
	lingers := held.Term + lease.RenewAfter(held.Term)
	maps.DeleteFunc(m.wanted, func(_ title.Hash, at time.Time) bool { return time.Since(at) > lingers })
	kept, used, err := m.leases.dir.Trim(func(manifest title.Hash) bool { return !m.wanted[manifest].IsZero() || time.Since(m.started) < lingers })
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(current, func(manifest title.Hash) bool { return kept[manifest] })
	return m.fill(ctx, lacking, max(m.cfg.Quota/manifestParts, leastManifestRoom)-used)
}

// fill takes the manifests in a new order each time, so that one which always fails holds up no other for good.
func (m *manifestCache) fill(ctx context.Context, lacking []title.Hash, room int64) error {
	for _, i := range rand.Perm(len(lacking)) {
		if room <= 0 {
			m.log.Warn("there is no room for the manifests of all titles that begin here")
			return nil
		}
		size, err := m.store(ctx, lacking[i])
		if err != nil && !isUnobtainable(err) {
			return err
		}
		room -= int64(size)
	}
	return nil
}

// store puts a card before its manifest, so that one which has the manifest has both.
func (m *manifestCache) store(ctx context.Context, digest title.Hash) (size int, err error) {
	encoded, err := m.fetch(ctx, digest)
	if err != nil {
		return 0, err
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return 0, err
	}
	var card []byte
	named, hasCard := manifest.Card()
	if hasCard {
		card, err = m.fetch(ctx, named.Hash)
	}
	if card != nil {
		err = m.leases.dir.Put(manifestdir.Item{Manifest: digest, Card: true}, card)
	}
	if err != nil && !isUnobtainable(err) {
		return 0, err
	}
	return len(encoded) + len(card), m.leases.dir.Put(manifestdir.Item{Manifest: digest}, encoded)
}

func isUnobtainable(err error) bool {
	return wire.Status(err) == http.StatusNotFound || errors.Is(err, wire.ErrTooLarge)
}

// fetch yields the backhaul to viewers, as filling does.
func (m *manifestCache) fetch(ctx context.Context, digest title.Hash) ([]byte, error) {
	in := m.backhaul.fillIntake(ctx)
	defer in.end()
	resp, err := m.upstream.origin.Do(in.follow(ctx), originapi.Request{Method: http.MethodGet, Path: originapi.PathBlobs + digest.String()})
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var body io.Reader = resp.Body
	if !m.cfg.PromptBlobs {
		defer m.filler.claimBackhaul(serve.BulkFill, 0)()
		in.begin(body, duty.Origin, m.backhaul.rate())
		body = in
	}
	return readVerified(body, resp.ContentLength, digest)
}

func readVerified(body io.Reader, length int64, digest title.Hash) ([]byte, error) {
	content, err := wire.ReadAll(body, length, apapi.MaxManifestBytes)
	if err != nil {
		return nil, err
	}
	if title.Sum(content) != digest {
		return nil, title.ErrWrongBytes
	}
	return content, nil
}
