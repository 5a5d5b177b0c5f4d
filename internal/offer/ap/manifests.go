package ap

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/store"
)

// While the origin is silent, a track's hashes come in the manifest that a tablet plays from. The origin
// has signed that, so no tablet's or neighbour's word counts.

const (
	// signedTracks is how many tracks are remembered to be in a signed manifest among the blobs: those of a few full buses.
	signedTracks = 8192
	// manifestsAtOnce bounds the memory of those that are being decoded. A client that is still sending holds no such place.
	manifestsAtOnce = 2
)

// manifests takes signed manifests from tablets and neighbours, and lends them.
type manifests struct {
	*core
	upstream   *upstream
	neighbours *neighbours
	contacts   *contacts
	embargo    *embargo
	blobs      *blobs
	uplink     *uplink

	// signed has the blob of each track's signed manifest.
	signed   *lru.Cache[chunk.TrackID, chunk.ID]
	decoding *wire.Gate
	arrivals arrivals
}

// wantsManifest reports whether a tablet should send the manifest of the tracks that it looks at. It should at the
// first doubt of the origin, since its next look may be half a minute away. The caller holds the lock.
func (ms *manifests) wantsManifest(looks []bidding.Look) bool {
	doubted := ms.sources.Origin != relay.Up || !ms.upstream.connected()
	return doubted && ms.sources.Finder != nil && slices.ContainsFunc(looks, func(l bidding.Look) bool { return !ms.signed.Contains(l.Track) })
}

func (ms *manifests) takeManifest(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	body := ms.arrivals.begin(r.Body, func() {
		cancel()
		_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // The connection's own limit ends the read otherwise.
	})
	defer body.end()
	encoded, err := wire.ReadAll(body, r.ContentLength, apapi.MaxManifestBytes)
	if ctx.Err() != nil {
		return wire.ErrOverloaded
	}
	if err != nil {
		return err
	}
	err = ms.keepManifest(ctx, encoded, ms.contacts.clearance(r), func(pass originapi.Pass) originapi.Pass {
		own, _ := pass.ShownBy(r)
		return own
	})
	if err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// keepManifest checks and stores an encoded apapi.SignedManifest, and takes its look-up as the sender's pass.
func (ms *manifests) keepManifest(ctx context.Context, encoded []byte, sender *clearance, ifOwn func(originapi.Pass) originapi.Pass) error {
	err := ms.decoding.Enter(ctx)
	if err != nil {
		return err
	}
	defer ms.decoding.Leave()
	var signed apapi.SignedManifest
	err = wire.CBOR.Unmarshal(encoded, &signed)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "the signed manifest: %v", err)
	}
	signed.Lookup = ifOwn(signed.Lookup)
	lookup, err := originapi.Pass(signed.Lookup).Verify(ms.cfg.Credential.Bundle)
	if err != nil || lookup.Manifest != title.Sum(signed.Manifest) {
		return wire.Errorf(http.StatusBadRequest, "the origin has not signed this manifest for its sender")
	}
	tracks, err := tracksOf(lookup, signed.Manifest)
	if err != nil {
		return err
	}
	ms.embargo.takePass(ctx, sender, signed.Lookup, lookup, tracks)
	lacked := func(id chunk.TrackID) bool { return !ms.hasSigned(id) }
	if !slices.ContainsFunc(tracks, lacked) {
		return nil
	}
	encoded, err = wire.CBOR.Marshal(signed) // With the salt, the disk would show who has watched it.
	if err != nil {
		return err
	}
	hash := title.Sum(encoded)
	blob := store.Chunk{ID: signedID(hash), Size: int32(len(encoded)), Digest: hash}
	err = ms.blobs.keep(blob, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	for _, id := range tracks {
		ms.signed.Add(id, blob.ID)
	}
	return nil
}

// signedID has an even index above 0. So it is no track's, and no blobID: nobody can ask for a signed manifest as a blob.
func signedID(hash title.Hash) chunk.ID {
	id := blobID(hash)
	id.Index = id.Index&^1 | 2
	return id
}

// tracksOf decodes a manifest only if its look-up doesn't list the tracks.
func tracksOf(lookup originapi.Lookup, manifest []byte) (tracks []chunk.TrackID, err error) {
	if len(lookup.Tracks) > 0 {
		return lookup.Tracks, nil
	}
	m, err := title.Decode(manifest)
	if err != nil {
		return nil, err
	}
	for _, track := range m.Tracks {
		tracks = append(tracks, track.ID)
	}
	return tracks, nil
}

// hasSigned reports whether a track's signed manifest is still among the blobs.
func (ms *manifests) hasSigned(id chunk.TrackID) bool {
	reader, err := ms.openSigned(id)
	if err == nil {
		reader.Close()
	}
	return err == nil
}

// openSigned opens the encoded apapi.SignedManifest that has a track.
func (ms *manifests) openSigned(id chunk.TrackID) (*store.Reader, error) {
	blob, ok := ms.signed.Get(id)
	if !ok {
		return nil, errNoBackhaul
	}
	reader, err := ms.blobs.open(blob)
	if err != nil { // Other blobs have pushed it out.
		ms.signed.Remove(id)
	}
	return reader, err
}

// signedTrack gives a track from a manifest that keepManifest has checked.
func (ms *manifests) signedTrack(id chunk.TrackID) (*title.Track, error) {
	err := ms.decoding.Enter(ms.life)
	if err != nil {
		return nil, err
	}
	defer ms.decoding.Leave()
	reader, err := ms.openSigned(id)
	if err != nil {
		return nil, err
	}
	encoded, err := readWhole(reader)
	if err != nil {
		return nil, err
	}
	var signed apapi.SignedManifest
	err = wire.CBOR.Unmarshal(encoded, &signed)
	if err != nil {
		return nil, err
	}
	m, err := title.Decode(signed.Manifest)
	if err != nil {
		return nil, err
	}
	for _, track := range m.Tracks {
		if track.ID == id {
			return &track, nil
		}
	}
	return nil, errNotInCatalogue
}

// lendManifest answers a neighbour to which a staging was passed on.
func (ms *manifests) lendManifest(w http.ResponseWriter, r *http.Request) error {
	id, err := apapi.ReadID(r)
	if err != nil {
		return err
	}
	reader, err := ms.openSigned(id.Track)
	if err != nil {
		apapi.Refuse(w, bidding.NotHeld)
		return nil //nolint:nilerr // The refusal is the answer.
	}
	defer reader.Close()
	size := int(reader.Chunk().Size)
	ms.uplink.pay(size)
	wire.SetType(w, wire.TypeBytes)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(reader, 0, int64(size)))
	return nil
}

// borrowManifest takes a track's manifest from the neighbour that passed a staging on, if it is needed. A long one
// outlasts the staging, and serves the next.
func (ms *manifests) borrowManifest(ctx context.Context, via int32, id chunk.TrackID) {
	ms.mu.Lock()
	wanted := ms.wantsManifest([]bidding.Look{{Track: id}})
	ms.mu.Unlock()
	if !wanted || ms.blobs.store.Kind(chunk.ID{Track: id}) != store.Absent {
		return
	}
	select {
	case <-ctx.Done():
	case borrowed := <-ms.blobs.merged.DoChan(fmt.Sprint("track ", id), func() (any, error) { return nil, ms.fetchManifest(via, id) }):
		if borrowed.Err != nil {
			ms.log.Debug("a neighbour gave no manifest", "peer", via, "error", borrowed.Err)
		}
	}
}

func (ms *manifests) fetchManifest(from int32, id chunk.TrackID) error {
	ctx, cancel := context.WithTimeout(ms.life, trackWait)
	defer cancel()
	leave, err := ms.blobs.beginFetch()
	if err != nil {
		return err
	}
	defer leave()
	address, ok := ms.neighbours.peerAddress(ctx, from)
	if !ok {
		return errSilentSource
	}
	lent, err := ms.neighbours.peers.Manifest(ctx, address, id)
	if err != nil {
		return err
	}
	defer lent.Close()
	body := ms.arrivals.begin(lent, cancel)
	defer body.end()
	encoded, err := wire.ReadAll(body, -1, apapi.MaxManifestBytes)
	if err != nil {
		return err
	}
	return ms.keepManifest(ctx, encoded, newClearance(), func(pass originapi.Pass) originapi.Pass { return pass })
}
