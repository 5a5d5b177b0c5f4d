package tablet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

// A preview is a thumbnail or an I-frame, which a player shows while its passenger drags along the bar. It is no
// viewing and no seek: it moves no playhead, and its chunk is fetched alone, for a low bid.
const (
	// previewWithin is the time that each link gets. Both together are under the 8 s after which a player gives up.
	previewWithin = 3500 * time.Millisecond
	// previewBid outbids reading far ahead, and is below the price at which a usual ladder steps down.
	previewBid = 0.4
	// smallChunk is the most that cellular brings for one frame of it. A chunk can only be verified whole.
	smallChunk = 256 << 10
	// cipherMargin is how far a player may widen a range of an encrypted segment, to whole blocks and the one before.
	cipherMargin = 32
)

// previews says which of a title's bytes are previews.
type previews struct {
	// tracks has the playlists of those with chunks of their own.
	tracks map[string]bool
	// frames has, by file, the ranges that lie in the film's chunks.
	frames map[string][]hls.Range
}

func previewsIn(m *title.Manifest, top *hls.Playlist) previews {
	p := previews{tracks: map[string]bool{}, frames: map[string][]hls.Range{}}
	if top == nil {
		return p
	}
	for _, r := range top.Renditions {
		if r.Role != hls.Preview {
			continue
		}
		p.tracks[r.Path] = true
		listed := m.Playlist(r.Path)
		if listed == nil {
			continue
		}
		for i, s := range listed.Segments {
			p.frames[s.Path] = append(p.frames[s.Path], s.Range)
			if i == 0 || s.Init != listed.Segments[i-1].Init {
				p.frames[s.Init.Path] = append(p.frames[s.Init.Path], s.Init.Range)
			}
		}
	}
	return p
}

// hasTrackOf reports a part that is a chunk of previews alone.
func (p previews) hasTrackOf(m *title.Manifest, part title.Part) bool {
	return len(part.Inline) == 0 && p.tracks[m.Tracks[part.Track].Playlist]
}

// isPreview reports a request for a file of previews, or for a range that they list and that is no whole chunk of the film.
func (e *edition) isPreview(r *http.Request, file *title.File) bool {
	isChunk := func(part title.Part) bool { return len(part.Inline) == 0 }
	isFilm := func(part title.Part) bool { return isChunk(part) && !e.previews().hasTrackOf(e.Manifest, part) }
	if !e.hasPreviews || !slices.ContainsFunc(file.Parts, isChunk) {
		return false
	}
	if !slices.ContainsFunc(file.Parts, isFilm) {
		return true
	}
	var first, last, at int64
	_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
	if err != nil {
		return false
	}
	for _, part := range file.Parts {
		end := at + e.PartSize(part)
		if isFilm(part) && first <= at && end <= last+1 {
			return false
		}
		at = end
	}
	return slices.ContainsFunc(e.previews().frames[file.Path], func(frame hls.Range) bool {
		return frame.Offset-cipherMargin <= first && last < frame.Offset+frame.Size+cipherMargin
	})
}

// preview gives the verified chunk that has one.
func (v *View) preview(ctx context.Context, part title.Part) ([]byte, error) {
	t, f, wanted := v.tablet, v.feedOf(int(part.Track)), fetch.Part{Index: part.Index}
	b := f.readHeld(wanted)
	var err error
	if b == nil {
		b, err = f.fetchAlone(ctx, wanted, v.edition.previews().hasTrackOf(v.edition.Manifest, part))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return b, errors.Join(f.barred(&request{index: part.Index}), err)
}

// fetchAlone asks the access point in range, and then cellular if little of that would be wasted.
func (f *feed) fetchAlone(ctx context.Context, part fetch.Part, isAllWanted bool) (b []byte, err error) {
	t, e := f.view.tablet, f.view.edition
	if !e.isWhole() { // An outline lacks the chunk's hash.
		err = e.complete(t)
	}
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	want, id := f.chunk(part), chunk.ID{Track: f.rungs[0].ID, Index: part.Index}
	r, mayDial := t.radio, t.hasCellular() && (isAllWanted || want.Size <= smallChunk)
	ask := apapi.Ask{Tablet: t.visitor.alias, Record: t.placement.record, Size: want.Size}
	t.mu.Unlock()
	ask.Request = bidding.Request{Chunk: id, Within: float32(previewWithin.Seconds()), Stay: flow.UsualStay, Worth: previewBid, Relay: true}

	err = errNoAccessPoint
	if r != nil {
		b, err = readChunk(ctx, want, func(ctx context.Context) (io.ReadCloser, error) { return r.client.Chunk(ctx, ask) })
	}
	if err != nil && mayDial {
		b, err = readChunk(ctx, want, func(ctx context.Context) (io.ReadCloser, error) {
			return t.origin.OpenChunk(ctx, want, 0, originapi.Grounds{Track: id.Track, Pass: e.pass()})
		})
	}
	if err != nil {
		return nil, fmt.Errorf("this preview is not at hand: %w", err)
	}
	t.storing.Lock()
	defer t.storing.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.held.findsRoom(want) {
		_, _ = t.held.add(want, b) // Otherwise its next frame only fetches it again.
	}
	return b, nil
}

func readChunk(ctx context.Context, want title.Chunk, open func(context.Context) (io.ReadCloser, error)) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, previewWithin)
	defer cancel()
	body, err := open(ctx)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	b := make([]byte, want.Size)
	_, err = io.ReadFull(body, b)
	if err != nil {
		return nil, err
	}
	return b, want.Verify(b)
}
