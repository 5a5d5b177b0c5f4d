package agent

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

func TestWhatTheDiskRefusedIsSavedOnceItCanBe(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	dir := filepath.Join(t.TempDir(), "not there yet")
	catalogue, open := filepath.Join(dir, "catalogue"), withhold.Config{Dir: dir, Bundle: authority.Bundle}
	t.Setenv("TMPDIR", filepath.Join(dir, "no spare copy"))
	a := New(Config{
		List:     withhold.Open(open),
		Openness: LoadOpenness(catalogue, authority.Bundle, new(atomic.Bool), slog.Default()),
		Log:      slog.New(slog.DiscardHandler),
	})
	var disk sync.WaitGroup
	defer disk.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	disk.Go(func() { a.config.List.Run(ctx) })
	disk.Go(func() { a.config.Openness.Save(ctx) })
	news := newsAt(authority, 6)
	news.OpenCatalogue = new(true)
	require.NoError(t, a.hear(&news))
	require.NoError(t, os.Mkdir(dir, 0o700))

	require.Eventually(t, func() bool { return withhold.Open(open).Revokes(stolen) }, patience, poll)
	require.Eventually(t, func() bool {
		var open atomic.Bool
		LoadOpenness(catalogue, authority.Bundle, &open, slog.Default())
		return open.Load()
	}, patience, poll)
}

// hungStation takes no order until its disk returns.
type hungStation struct {
	station
	hung, returned chan struct{}
}

func (s *hungStation) Order(*duty.Order, ...*placement.TableFile) error {
	close(s.hung)
	<-s.returned
	return nil
}

func TestAnAgentHearsRevocationsWhileAnOrderHangs(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	s := &hungStation{hung: make(chan struct{}), returned: make(chan struct{})}
	var first sync.Once
	origin := clientOf(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first.Do(func() {
			link := http.NewResponseController(w)
			_, _, _ = link.EnableFullDuplex(), fleetapi.WriteFrame(w, fleetapi.News{Order: &duty.Order{}}), link.Flush()
			<-s.hung
			_, _ = fleetapi.WriteFrame(w, newsAt(authority, 6)), link.Flush()
		})
		node(false)(w, r)
	}))
	a := New(Config{Origin: origin, Bundle: authority.Bundle, Station: s, List: emptyList(authority)})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx) })
	defer running.Wait()
	defer stop()
	defer close(s.returned)
	require.Eventually(t, func() bool {
		return a.config.List.Revokes(stolen)
	}, patience, poll)
}

func TestADiskThatTakesNoFileStillClosesTheCatalogue(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "catalogue")
	var open atomic.Bool
	a := New(Config{Openness: LoadOpenness(path, authority.Bundle, &open, slog.Default())})
	require.NoError(t, a.hear(&fleetapi.News{OpenCatalogue: new(true)}))
	require.NoError(t, os.MkdirAll(filepath.Join(path+".new", "no file can be written"), 0o700))
	require.NoError(t, a.hear(&fleetapi.News{OpenCatalogue: new(false)}))
	LoadOpenness(path, authority.Bundle, &open, slog.Default())
	require.False(t, open.Load())
}

func TestAClosingReplacesAFileThatTheStartCouldNotRead(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "catalogue")
	var open atomic.Bool
	start := func() *Agent {
		return New(Config{Openness: LoadOpenness(path, authority.Bundle, &open, slog.Default())})
	}
	require.NoError(t, start().hear(&fleetapi.News{OpenCatalogue: new(true)}))
	require.NoError(t, os.Rename(path, path+".away"))
	require.NoError(t, os.Symlink(path, path)) // Nobody can open that.
	a := start()
	require.NoError(t, os.Rename(path+".away", path))
	require.NoError(t, a.hear(&fleetapi.News{OpenCatalogue: new(false)}))
	start()
	require.False(t, open.Load())
}
