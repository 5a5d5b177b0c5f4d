package disks

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet"
)

// addStreet gives the town an origin and a site. Leases are on, since they have files of their own.
func (w *town) addStreet() {
	w.addVoters(1, "--longest-lease", "2s")
	w.run("lease", "2s")
	w.addSite()
}

func (w *town) checkPlaced() error {
	var status struct {
		Settled bool
		Active  any
	}
	said := w.run("status", "--json")
	require.NoError(w, json.Unmarshal([]byte(said), &status))
	if !status.Settled || status.Active == nil {
		return fmt.Errorf("the films are not placed: %s", said)
	}
	return nil
}

// readAt asks one origin node for all of a film's chunks at once.
func readAt(node string) func(*town, string) error {
	return func(w *town, film string) error {
		var reads errgroup.Group
		for i := range chunks {
			want := chunkOf(film, i)
			reads.Go(func() error { return w.daemons[node].gives(originapi.PathChunks+title.Sum(want).String(), want) })
		}
		return reads.Wait()
	}
}

// goOnWatching begins a view at another node, and asks this one for its chunks.
func (w *town) goOnWatching(d *daemon, film string) error {
	other, node := originapi.New(w.origins[1:], w.bundle, originapi.Options{}), originapi.New([]string{d.address}, w.bundle, originapi.Options{})
	defer other.Close()
	defer node.Close()
	ctx, cancel := context.WithTimeout(w.Context(), answerLimit)
	defer cancel()
	pass, err := other.Lookup(ctx, film, rand.Text())
	if err != nil {
		return err
	}
	for i := range chunks {
		want := chunkOf(film, i)
		body, err := node.OpenChunk(ctx, title.Chunk{Hash: title.Sum(want), Size: int32(len(want))}, 0, originapi.Grounds{Pass: pass})
		if err != nil {
			return err
		}
		got, err := io.ReadAll(body)
		err = errors.Join(err, body.Close())
		if err != nil {
			return err
		}
		if !bytes.Equal(got, want) {
			return errWrongBytes
		}
	}
	return nil
}

// useTablet does what the passenger's page does. A film matters, and the rest need only be answered.
func useTablet(w *town, film string) error {
	d := w.daemons["tablet"]
	var requests errgroup.Group
	for _, request := range [][3]string{
		{http.MethodGet, "/titles", ""}, {http.MethodGet, "/metrics", ""}, {http.MethodGet, "/bookmarks", ""},
		{http.MethodPut, "/bookmarks/" + film, `{"seconds": 5}`}, {http.MethodPut, "/languages", `{"sound": "en"}`},
	} {
		requests.Go(func() error {
			_, _, err := d.ask(request[0], request[1], request[2])
			if errors.Is(err, errRefused) {
				return nil
			}
			return err
		})
	}
	_, playlist, err := d.ask(http.MethodGet, tablet.TitlePath(film), "")
	for i := 0; i < chunks && err == nil; i++ {
		err = d.gives(fmt.Sprintf("%s/%d.bin", path.Dir(playlist), i), chunkOf(film, i))
	}
	return cmp.Or(requests.Wait(), err)
}

// passSite plays a film on a new tablet that has no cellular, for as long as a short contact lasts.
func passSite(w *town, film string) error {
	const contact = 5 * time.Second
	var joined atomic.Bool
	passer, err := tablet.New(tablet.Config{
		Bundle: w.bundle, Locator: tablet.Gateway{Address: w.daemons["site"].address}, Physics: tablet.DefaultPhysics(),
		Observer: tablet.Observer{Joined: func(int32) { joined.Store(true) }},
	})
	require.NoError(w, err)
	ctx, cancel := context.WithTimeout(w.Context(), contact)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = passer.Run(ctx) })
	view, err := passer.Open(ctx, tablet.Start{Title: film})
	for i := 0; i < chunks && err == nil; i++ {
		var got []byte
		got, err = view.Chunk(ctx, int32(i))
		if err == nil && !bytes.Equal(got, chunkOf(film, i)) {
			return errWrongBytes
		}
	}
	if err != nil && joined.Load() {
		return fmt.Errorf("%w: %w", errRefused, err)
	}
	return err
}
