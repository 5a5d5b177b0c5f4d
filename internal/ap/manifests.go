package ap

import (
	"bytes"
	"context"
	"net/http"
	"slices"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/relay"
	"velmora.example/roadside.git/internal/serve"
	"velmora.example/roadside.git/internal/store"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// While the origin is silent, a track's hashes come in the manifest that a tablet plays from. The origin
// has signed that, so no tablet's or neighbour's word counts.

const (
	// signedTracks is how many tracks are remembered to be in a signed manifest among the blobs.
	signedTracks = 2048
	// manifestsAtOnce bounds the memory of those that are being read.
	manifestsAtOnce = 2
)

// wantsManifest reports whether a tablet should send the manifest of the tracks that it looks at.
// The caller holds the lock.
func (d *Daemon) wantsManifest(looks []serve.Look) bool {
	relies := d.sources.Origin != relay.Up && d.sources.Finder != nil && d.outlook.Rate > 0
	return relies && slices.ContainsFunc(looks, func(l serve.Look) bool { return !d.signed.Contains(l.Track) })
}

func (d *Daemon) takeManifest(w http.ResponseWriter, r *http.Request) error {
	err := d.manifests.Enter(r.Context())
	if err != nil {
		return err
	}
	defer d.manifests.Leave()
	encoded, err := wire.ReadAll(r.Body, r.ContentLength, apapi.MaxManifestBytes)
	if err != nil {
		return err
	}
	err = d.keepManifest(encoded)
	if err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// keepManifest checks and stores an encoded apapi.SignedManifest.
func (d *Daemon) keepManifest(encoded []byte) error {
	var signed apapi.SignedManifest
	err := wire.CBOR.Unmarshal(encoded, &signed)
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "the signed manifest: %v", err)
	}
	lookup, err := originapi.VerifyLookup(d.cfg.Credential.Bundle, signed.Lookup)
	if err != nil || lookup.Manifest != title.Sum(signed.Manifest) {
		return wire.Errorf(http.StatusBadRequest, "the origin has not signed this manifest")
	}
	m, err := title.Decode(signed.Manifest)
	if err != nil {
		return err
	}
	hash := title.Sum(encoded)
	blob := store.Chunk{ID: blobID(hash), Size: int32(len(encoded)), Digest: hash}
	err = d.blobs.keep(blob, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	for _, track := range m.Tracks {
		d.signed.Add(track.ID, blob.ID)
	}
	return nil
}

// signedManifest gives the encoded apapi.SignedManifest that has a track.
func (d *Daemon) signedManifest(id chunk.TrackID) ([]byte, error) {
	blob, ok := d.signed.Get(id)
	if !ok {
		return nil, errNoBackhaul
	}
	encoded, err := d.readBlob(blob)
	if err != nil { // Other blobs have pushed it out.
		d.signed.Remove(id)
	}
	return encoded, err
}

// signedTrack gives a track from a manifest that keepManifest has checked.
func (d *Daemon) signedTrack(id chunk.TrackID) (*title.Track, error) {
	err := d.manifests.Enter(d.life)
	if err != nil {
		return nil, err
	}
	defer d.manifests.Leave()
	encoded, err := d.signedManifest(id)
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
func (d *Daemon) lendManifest(w http.ResponseWriter, r *http.Request) error {
	id, err := apapi.ReadID(r)
	if err != nil {
		return err
	}
	err = d.manifests.Enter(r.Context())
	if err != nil {
		return err
	}
	defer d.manifests.Leave()
	encoded, err := d.signedManifest(id.Track)
	if err != nil {
		apapi.Refuse(w, serve.NotHeld)
		return nil //nolint:nilerr // The refusal is the answer.
	}
	d.uplink.pay(len(encoded))
	return writeBytes(w, encoded)
}

// borrowManifest takes a track's manifest from the neighbour that passed a staging on, if it is needed.
func (d *Daemon) borrowManifest(ctx context.Context, via int32, id chunk.TrackID) {
	d.mu.Lock()
	wanted := d.wantsManifest([]serve.Look{{Track: id}})
	d.mu.Unlock()
	if !wanted || d.blobs.store.Kind(chunk.ID{Track: id}) != store.Absent {
		return
	}
	address, ok := d.peerAddress(ctx, via)
	if !ok || d.manifests.Enter(ctx) != nil {
		return
	}
	defer d.manifests.Leave()
	encoded, err := d.peers.Manifest(ctx, address, id)
	if err == nil {
		err = d.keepManifest(encoded)
	}
	if err != nil {
		d.log.Debug("a neighbour gave no manifest", "peer", via, "error", err)
	}
}
