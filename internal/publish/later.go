package publish

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// ChunkSource is the part of *originapi.Client that gives an operator chunks.
type ChunkSource interface {
	Chunk(ctx context.Context, want title.Chunk) ([]byte, error)
}

// Lacking says why a published title can have no last resort.
type Lacking struct{ error }

// AddLastResorts gives a published title those that it wants, made from its own chunks. It changes nothing else, so the new
// version takes over the copies of the old one. A change that somebody makes meanwhile stands, and is taken in.
func (p Publisher) AddLastResorts(ctx context.Context, chunks ChunkSource, name string) (_ Result, added bool, _ error) {
	for {
		_, entry, err := p.named(ctx, Item{Name: name})
		if err != nil {
			return Result{}, false, err
		}
		result, added, err := p.addLastResorts(ctx, chunks, entry)
		isOvertaken := wire.Status(err) == http.StatusPreconditionFailed
		if err != nil && !isOvertaken { // A purge may have taken what it was reading.
			now, unread := p.Origin.Title(ctx, entry.Name)
			isOvertaken = unread == nil && !added && now.Manifest != entry.Manifest
		}
		if !isOvertaken {
			return result, added, err
		}
	}
}

func (p Publisher) addLastResorts(ctx context.Context, chunks ChunkSource, entry originapi.Title) (_ Result, added bool, _ error) {
	if entry.State != originapi.Live { // Committing would bring it back.
		return Result{}, false, Lacking{fmt.Errorf("it is %s", entry.State)}
	}
	current, err := p.Origin.ManifestToChange(ctx, entry.Manifest)
	if err != nil {
		return Result{}, false, err
	}
	if !mix.IsExamined(current) && len(current.Renditions()) > 1 {
		return Result{}, false, errors.New("the origin has yet to find its ladders")
	}
	own := *current
	own.Tracks = current.Film()
	film := &Package{Manifest: &own, read: func(track, index int, into []byte) error {
		b, err := chunks.Chunk(ctx, current.Tracks[track].Chunks[index])
		copy(into, b)
		return err
	}}
	whole, tidy, cause, err := p.makeLastResorts(ctx, film)
	defer tidy()
	if err != nil {
		return Result{}, false, err
	}
	result := Result{Title: entry}
	if added = len(whole.Manifest.Tracks) > len(own.Tracks); added {
		whole = whole.with(current.Tracks[len(own.Tracks):], nil, func(int, int, []byte) error { return errNotAtOrigin })
		result, err = whole.send(ctx, p.Origin, newUplink(uploadsAtOnce), p.Progress, func() (originapi.Title, error) {
			change := originapi.Change{Name: entry.Name, Changes: entry.Changes}
			return p.Origin.CommitOnce(ctx, whole.Manifest, originapi.Commit{Change: change, Forecast: entry.Forecast, Source: entry.Source, Stamp: entry.Stamp, RemakeOf: entry.Manifest})
		})
	}
	switch lack := whole.Manifest.Lack; {
	case err != nil:
		return result, false, err
	case lack == title.LackFFmpeg || lack == title.LackSuccess: // Another try may do better.
		err = cause
	case cause != nil:
		err = Lacking{cause}
	}
	return result.of(whole.Manifest), added, err
}
