package origin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/packed"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/history"
)

// publisher takes a title in: the claim on its name, its uploads, and the commit of its version.
type publisher struct {
	catalogue   *catalogue.Catalogue
	config      *Config
	group       peer.Group
	guard       *wire.Guard
	metrics     *metrics
	outlines    *outline.Cache
	possessions *possessions
	stores      *stores
	titles      *replica.Shelf
	uploads     *replica.Intake
	blobStore   *blobStore
	clock       *majorityClock
	commands    *commandRunner
	manifests   *manifestReader
	withheld    *Withheld
}

// serveMissing has the copies read, since the publisher will not send what it is told is here.
func (p *publisher) serveMissing(r *http.Request, hashes []title.Hash) ([]title.Hash, error) {
	sizes, err := p.titles.CheckedSizes(r.Context(), hashes, p.catalogue.Shelves.Fence(catalogue.Titles).Against(hashes))
	missing := []title.Hash{}
	for i, size := range sizes {
		if p.possessions.takeOwed(r, hashes[i]) || size == blob.Absent {
			missing = append(missing, hashes[i])
		}
	}
	return missing, err
}

func (p *publisher) serveUpload(w http.ResponseWriter, r *http.Request) error {
	batch, err := p.uploads.Read(w, r)
	if err != nil {
		return err
	}
	defer batch.Done()
	// The body may have taken long. No title comes of it without a commit, so the mirror's word is enough.
	if err := routes.Upload.Check(p.guard, r); err != nil {
		return err
	}
	if err := p.blobStore.mendBlobs(r.Context(), batch.Objects); err != nil {
		return err
	}
	if err := p.titles.Put(r.Context(), batch.Objects, batch.Recycle); err != nil {
		return err
	}
	p.possessions.noteUpload(r, batch.Objects)
	p.metrics.uploaded.Add(float64(r.ContentLength))
	return nil
}

// commit acknowledges a title once its chunks and manifest are on a majority and its entry is committed.
func (p *publisher) commit(r *http.Request, request originapi.Commit) (entry originapi.Title, err error) {
	ctx := r.Context()
	manifest, err := title.Decode(request.Draft)
	switch {
	case err != nil:
		return entry, wire.Errorf(http.StatusBadRequest, "%v", err)
	case manifest.Name != request.Name:
		return entry, wire.Errorf(http.StatusBadRequest, "the manifest is of %q, not of %q", manifest.Name, request.Name)
	case !(request.Forecast >= 0) || math.IsInf(request.Forecast, 0):
		return entry, wire.Errorf(http.StatusBadRequest, "the forecast is %v, and must be a number from 0 up", request.Forecast)
	case request.RemakeOf != title.Hash{} && request.Licence != originapi.Licence{}:
		return entry, wire.Errorf(http.StatusBadRequest, "a remake can't change a title's dates")
	}
	err = p.catalogue.Update(ctx, func() error {
		closed := p.withheld.checkOpen()
		edit, err := p.catalogue.Library.Edit(request.Change)
		if err == nil && request.RemakeOf != (title.Hash{}) {
			err = edit.Remake(request.RemakeOf)
		}
		if err != nil {
			return err
		}
		if edit.Name != manifest.Name {
			return wire.Errorf(http.StatusConflict, "the title %+q is in the catalogue as %+q: publish it in that spelling", manifest.Name, edit.Name)
		}
		if err := edit.SetDates(request.Licence); err != nil {
			return wire.Errorf(http.StatusBadRequest, "%v", err)
		}
		encoded, err := p.nextVersion(ctx, edit, manifest)
		if err != nil {
			return err
		}
		// Until a restored origin opens, it can't know what a publish would undo, or which numbers are free.
		if closed != nil && !edit.OnlyNarrowsDates() {
			return closed
		}
		edit.Forecast = request.Forecast
		edit.Source, edit.Stamp = request.Source, request.Stamp
		if err := p.checkPossession(r, manifest); err != nil {
			return err
		}
		fence := p.catalogue.Shelves.Fence(catalogue.Titles)
		if err := p.checkChunks(ctx, fence, manifest); err != nil {
			return err
		}
		if err := secure(ctx, p.titles, fence, encoded); err != nil {
			return err
		}
		fence, err = p.catalogue.Shelves.Carry(ctx, fence, append(p.countedOn(manifest), encoded.Hash))
		if err != nil {
			return err
		}
		p.record(history.Attempted, manifest)
		err = edit.Publish(ctx, fence, trackIDsOf(manifest))
		entry = edit.Title
		return err
	})
	if err == nil {
		p.recordPublished(ctx, manifest)
		p.metrics.published.Inc()
	}
	return entry, err
}

// nextVersion gives the manifest its version and the entry that manifest. A draft with the content
// of the current version keeps that version, and so its track IDs and its copies in the city, unless it is held.
func (p *publisher) nextVersion(ctx context.Context, edit *catalogue.Edit, manifest *title.Manifest) (title.Object, error) {
	if edit.State != originapi.Unknown {
		encoded, err := p.manifests.readPrevious(ctx, edit.Manifest)
		// A manifest that is lost beyond the fault budget must not keep the title from being published anew.
		if err != nil && !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, title.ErrWrongBytes) {
			return title.Object{}, err
		}
		current, err := title.Decode(encoded)
		manifest.SetVersion(edit.Version)
		if err == nil && edit.Held == "" && current.Content() == manifest.Content() {
			return title.Object{Hash: edit.Manifest, Data: encoded}, nil
		}
		if encoded, err := manifest.Encode(); err == nil && edit.Held == "" && title.Sum(encoded) == edit.Manifest { // It is the lost one.
			return title.NewObject(encoded), nil
		}
		if err != nil || !manifest.Details.Suits(current.Details.Age) { // No restore is to bring back what may be a lower rating.
			edit.RecallEarlier()
		}
	}
	edit.Published = p.clock.Now().UTC().Truncate(time.Second)
	return p.renumber(edit, manifest)
}

// renumber gives the manifest the next free version, and the entry that manifest.
func (p *publisher) renumber(edit *catalogue.Edit, manifest *title.Manifest) (title.Object, error) {
	// After a restore, a number may be that of a lost version with the same content, whose purge holds for good.
	for isTaken := true; isTaken; isTaken = len(manifest.Tracks) > 0 && p.catalogue.Library.IsPurged(manifest.Tracks[0].ID) {
		edit.Version++
		manifest.SetVersion(edit.Version)
	}
	encoded, err := manifest.Encode()
	if err != nil {
		return title.Object{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	object := title.NewObject(encoded)
	edit.Manifest, edit.Bytes, edit.Chunks = object.Hash, manifest.Bytes(), len(chunksOf(manifest.Tracks))
	return object, nil
}

func trackIDsOf(manifest *title.Manifest) []chunk.TrackID {
	ids := make([]chunk.TrackID, len(manifest.Tracks))
	for i := range ids {
		ids[i] = manifest.Tracks[i].ID
	}
	return ids
}

func chunksOf(tracks []title.Track) (chunks []title.Chunk) {
	for i := range tracks {
		chunks = append(chunks, tracks[i].Chunks...)
	}
	return chunks
}

// countedOn names all that a version's chunks may be counted in.
func (p *publisher) countedOn(manifest *title.Manifest) []title.Hash {
	hashes := title.Hashes(chunksOf(manifest.Tracks))
	if p.stores.packed == nil {
		return hashes
	}
	return append(hashes, packed.PackNames(manifest.Tracks)...)
}

// countChunks gives the size of each of a version's chunks, or blob.Absent.
func (p *publisher) countChunks(ctx context.Context, fence catalogue.Fence, manifest *title.Manifest) ([]int64, error) {
	names := p.countedOn(manifest)
	sweeping := fence.Against(names)
	if p.stores.packed == nil || len(sweeping) > 0 { // A bucket's shelf then refuses.
		return p.titles.Sizes(ctx, names, sweeping)
	}
	sizes, err := p.stores.packed.Count(ctx, manifest.Tracks)
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "can't count copies in the bucket: %v", err)
	}
	return sizes, nil
}

func (p *publisher) checkChunks(ctx context.Context, fence catalogue.Fence, manifest *title.Manifest) error {
	chunks := chunksOf(manifest.Tracks)
	sizes, err := p.countChunks(ctx, fence, manifest)
	if err != nil {
		return duringSweep(fence, err)
	}
	missing := 0
	for i, size := range sizes {
		if size == blob.Absent {
			missing++
		} else if size != int64(chunks[i].Size) {
			return wire.Errorf(http.StatusBadRequest, "the chunk %s has %d bytes, and the manifest says %d", chunks[i].Hash, size, chunks[i].Size)
		}
	}
	if missing > 0 {
		return wire.Errorf(http.StatusFailedDependency, "%d of the %d chunks of %q are not on a majority of origin nodes: upload them again",
			missing, len(chunks), manifest.Name)
	}
	return nil
}

// duringSweep makes a failure worth another attempt, if it may be over when the sweep is.
func duringSweep(fence catalogue.Fence, err error) error {
	if len(fence.Sweeping) > 0 {
		return fmt.Errorf("%w: %w", catalogue.ErrRetry, err)
	}
	return err
}

// secure puts one object, and then finds it on a majority of the nodes that the fence counts.
func secure(ctx context.Context, shelf *replica.Shelf, fence catalogue.Fence, object title.Object) error {
	if err := shelf.Put(ctx, []title.Object{object}, func() {}); err != nil {
		return err
	}
	hashes := []title.Hash{object.Hash}
	sizes, err := shelf.Sizes(ctx, hashes, fence.Against(hashes))
	if err != nil {
		return duringSweep(fence, err)
	}
	if sizes[0] == blob.Absent {
		return fmt.Errorf("%w: the object %s does not stay on a majority of origin nodes", catalogue.ErrRetry, object.Hash)
	}
	return nil
}

func (p *publisher) record(kind history.Kind, manifest *title.Manifest) {
	if p.config.History == nil {
		return
	}
	for i := range manifest.Tracks {
		track := &manifest.Tracks[i]
		hashes := make([]history.Hash, len(track.Chunks))
		for j, c := range track.Chunks {
			hashes[j] = history.Short(c.Hash)
		}
		p.config.History(history.Event{Kind: kind, Title: manifest.Name, Version: manifest.Version, Track: track.ID, Hashes: hashes})
	}
}
