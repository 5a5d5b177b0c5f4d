package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

// films makes numbered titles of one form. Their chunks differ in size, as real ones do.
type films struct{ form *title.Manifest }

func newFilms(tracks, chunks int) films {
	return films{must(publish.SyntheticLadder("form", 0, chunks, []int{12, 11, 10, 9, 8}[:tracks], 4)).Manifest}
}

func nameOf(film int) string { return fmt.Sprintf("feature-film-number-%07d", film) }

func chunkOf(film, track, index int) title.Object {
	data := make([]byte, 11-track+index%2)
	binary.BigEndian.PutUint32(data, uint32(film))
	data[4] = byte(track)
	binary.BigEndian.PutUint16(data[5:], uint16(index))
	return title.NewObject(data)
}

func (f films) chunks() int { return len(f.form.Tracks) * len(f.form.Tracks[0].Chunks) }

func (f films) draft(film int) (*title.Manifest, []title.Object) {
	m := *f.form
	m.Name, m.Tracks = nameOf(film), slices.Clone(m.Tracks)
	objects := make([]title.Object, 0, f.chunks())
	for track := range m.Tracks {
		chunks := slices.Clone(m.Tracks[track].Chunks)
		for i := range chunks {
			object := chunkOf(film, track, i)
			chunks[i].Hash, chunks[i].Size = object.Hash, int32(len(object.Data))
			objects = append(objects, object)
		}
		m.Tracks[track].Chunks = chunks
	}
	return &m, objects
}

// publish does as a publisher does, but tries nothing twice.
func (f films) publish(ctx context.Context, origin *originapi.Client, film, perPack int) error {
	m, objects := f.draft(film)
	for _, track := range m.Tracks {
		if _, err := origin.Missing(ctx, title.Hashes(track.Chunks)); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(objects, perPack) {
		if err := origin.Upload(ctx, batch); err != nil {
			return err
		}
	}
	return commit(ctx, origin, m)
}

func commit(ctx context.Context, origin *originapi.Client, draft *title.Manifest) error {
	_, err := origin.CommitOnce(ctx, draft, originapi.Commit{Change: originapi.Change{Name: draft.Name}, Forecast: 1})
	return err
}

// retire withdraws and purges a film that has been published once.
func retire(ctx context.Context, origin *originapi.Client, film int) error {
	for i, path := range []string{originapi.PathWithdraw, originapi.PathPurge} {
		err := origin.Call(ctx, wire.JSON, http.MethodPost, path, originapi.Change{Name: nameOf(film), Changes: uint64(1 + i)}, nil)
		if err != nil {
			return err
		}
	}
	return nil
}

// shelf is the films from first up to end.
type shelf struct{ first, end int }

func (s shelf) each(atOnce int, do func(film int) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for film := s.first; film < s.end; film++ {
		group.Go(func() error { return do(film) })
	}
	return group.Wait()
}

// draw favours the newest films: 1% of them get a fifth of the views.
func (s shelf) draw() int {
	u := rand.Float64()
	return s.end - 1 - int(u*u*u*float64(s.end-s.first))
}
