package tablet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/tablet/internal/link"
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
)

// Preview gives the verified chunk that has one.
func (v servedView) Preview(ctx context.Context, part title.Part) ([]byte, error) {
	eng, f, wanted := v.engine, v.lockedFeed(int(part.Track)), fetch.Part{Index: part.Index}
	b := f.ReadHeld(wanted)
	var err error
	if b == nil {
		b, err = f.fetchAlone(ctx, wanted, v.edition.IsAllPreviews(part))
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	return b, errors.Join(f.barred(&request{index: part.Index}), err)
}

// fetchAlone asks the access point in range, and then cellular if little of that would be wasted.
func (f servedFeed) fetchAlone(ctx context.Context, part fetch.Part, isAllWanted bool) (b []byte, err error) {
	eng, e := f.view.engine, f.view.edition
	if !e.IsWhole() { // An outline lacks the chunk's hash.
		err = eng.catalog.Complete(e)
	}
	if err != nil {
		return nil, err
	}
	eng.mu.Lock()
	want, id := f.Chunk(part), chunk.ID{Track: f.rungs[0].ID, Index: part.Index}
	r, mayDial := eng.radio, eng.links.HasCellular() && (isAllWanted || want.Size <= smallChunk)
	ask := apapi.Ask{Tablet: eng.visitor.alias, Record: eng.placement.record, Size: want.Size}
	eng.mu.Unlock()
	ask.Request = bidding.Request{Chunk: id, Within: float32(previewWithin.Seconds()), Stay: flow.UsualStay, Worth: previewBid, Relay: true}

	err = link.ErrNoAccessPoint
	if r != nil {
		b, err = readChunk(ctx, previewWithin, want, func(ctx context.Context) (io.ReadCloser, error) { return r.Client.Chunk(ctx, ask) })
	}
	if err != nil && mayDial {
		b, err = readChunk(ctx, previewWithin, want, func(ctx context.Context) (io.ReadCloser, error) {
			return eng.links.Origin.OpenChunk(ctx, want, 0, originapi.Grounds{Track: id.Track, Pass: e.Pass()})
		})
	}
	if err != nil {
		return nil, fmt.Errorf("this preview is not at hand: %w", err)
	}
	_ = eng.keepLoose(want, b, chunk.ID{}) // Otherwise its next frame only fetches it again.
	return b, nil
}

// keepLoose stores a verified chunk that no view counts on yet. cameAs is zero unless it came by radio. It takes the lock.
func (eng *engine) keepLoose(c title.Chunk, b []byte, cameAs chunk.ID) error {
	eng.storing.Lock()
	defer eng.storing.Unlock()
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if !eng.held.findsRoom(c) {
		return errors.New("views have all the room")
	}
	held, err := eng.held.add(c, b)
	if err == nil && held.cameAs == (chunk.ID{}) {
		held.cameAs, held.keptAs = cameAs, Kept
	}
	return err
}

func readChunk(ctx context.Context, within time.Duration, want title.Chunk, open func(context.Context) (io.ReadCloser, error)) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, within)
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
