package field

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/drill"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/tablet"
)

// client takes no proxy from the environment.
var client = &http.Client{Transport: &http.Transport{}}

// send gives an answer whose status is a success. The caller closes its body.
func send(ctx context.Context, method, address string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	answer, err := client.Do(request)
	if err != nil || answer.StatusCode < http.StatusMultipleChoices {
		return answer, err
	}
	defer answer.Body.Close()
	cause, _ := io.ReadAll(answer.Body) // The status says enough without it.
	return nil, fmt.Errorf("%s: %s", answer.Status, bytes.TrimSpace(cause))
}

// setRoute tells a tablet its vehicle's route, or that it has none, as soon as the tablet listens.
func setRoute(ctx context.Context, address string, v *scenario.Vehicle) error {
	const retryAfter = 50 * time.Millisecond
	route := []int32{}
	if v.RouteKnown {
		for _, c := range v.Contacts {
			route = append(route, c.AP)
		}
	}
	body, err := json.Marshal(route)
	if err != nil {
		return err
	}
	for {
		answer, err := send(ctx, http.MethodPut, "http://"+address+"/route", http.Header{"Content-Type": {wire.TypeJSON}}, body)
		if err == nil {
			return answer.Body.Close()
		}
		if !pause.For(ctx, retryAfter) {
			return err
		}
	}
}

// opener opens titles as an HLS player does: it fetches the playlist, and then each chunk.
func (s *Street) opener(address string) drill.Opener {
	return func(ctx context.Context, start tablet.Start) (drill.Playback, error) {
		entry := fmt.Sprintf("http://%s%s?label=%d", address, tablet.TitlePath(start.Title), start.Label)
		playlist, err := send(ctx, http.MethodGet, entry, http.Header{}, nil)
		if err != nil {
			return nil, err
		}
		defer playlist.Body.Close()
		_, err = io.Copy(io.Discard, playlist.Body)
		media := playlist.Request.URL.ResolveReference(&url.URL{Path: publish.SyntheticMedia})
		return playback{media.String(), s.drill.ChunkSizes()}, err
	}
}

type playback struct {
	media string
	// sizes has a chunk's in each rung.
	sizes []int
}

// Play tells the rung by the chunk's size. It gives the first for any other size, whose bytes are then found wrong.
func (p playback) Play(ctx context.Context, index int32) ([]byte, tablet.Handover, error) {
	address, header := fmt.Sprintf("%s?mixed=0.%d", p.media, index), http.Header{}
	if len(p.sizes) == 1 {
		from := int(index) * p.sizes[0]
		address, header = p.media, http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", from, from+p.sizes[0]-1)}}
	}
	answer, err := send(ctx, http.MethodGet, address, header, nil)
	if err != nil {
		return nil, tablet.Handover{}, err
	}
	defer answer.Body.Close()
	chunk, err := wire.ReadAll(answer.Body, answer.ContentLength, title.MaxChunkBytes)
	return chunk, tablet.Handover{Rung: max(slices.Index(p.sizes, len(chunk)), 0)}, err
}

// Close does nothing, since HLS has no way to say that the passenger has left.
func (playback) Close() {}
