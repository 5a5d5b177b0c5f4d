package players_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/play/portkeep"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/tablet"
)

// The vehicle stands at a real access point, and has cellular.
func TestATitleWhoseDetailsWereOpenStartsInFullSizeWithNoCellular(t *testing.T) {
	const seconds = 8 * chunkSeconds
	config, film := citygen.Town(), t.TempDir()
	config.APs, config.Titles, config.Chunks, config.ChunkBytes = 2, 1, 2, 3_000_000
	city, live, err := citygen.Generate(config)
	require.NoError(t, err)
	fragmented.make(t, film, seconds)
	d := startDrill(t, city, live, func(ctx context.Context, c *cluster.Cluster) error {
		p, err := publish.ReadHLS(ctx, "Pilot", film, nil)
		require.NoError(t, err)
		p.Manifest.Details = title.Details{Series: "Harbour", Season: 1, Episode: 1}
		_, err = publish.Send(ctx, c.Operator, p, 1, nil)
		return err
	})

	var mu sync.Mutex
	came, handed := map[string]int{}, []tablet.Handover{}
	var cellular int64
	locked := func(f func() bool) func() bool {
		return func() bool { mu.Lock(); defer mu.Unlock(); return f() }
	}
	now := float32(time.Since(d.Zero).Seconds())
	own := d.TabletConfig(t.Context(), &scenario.Vehicle{Contacts: []scenario.Contact{{Enter: now, Leave: now + 3600}}})
	own.Spool, own.Shared, own.History = t.TempDir(), nil, nil
	own.Observer.Transfer = func(piece tablet.Transfer) {
		mu.Lock()
		defer mu.Unlock()
		if piece.Source == tablet.Placed || piece.Source == tablet.Passed {
			came[piece.Track]++
		} else if piece.Source != tablet.Kept {
			cellular += piece.Bytes
		}
	}
	own.Observer.Handed = func(h tablet.Handover) { mu.Lock(); defer mu.Unlock(); handed = append(handed, h) }
	require.NotEmpty(t, own.Origins)
	listener, err := portkeep.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	address, stopped := listener.Addr().String(), make(chan error, 1)
	go func() { stopped <- runTablet(t.Context(), t, own, listener, 0) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })

	b := browsertest.StartFor(t, 10*time.Minute)
	b.Do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate("http://"+address))
	b.WaitFor(`[...document.querySelectorAll(".card")].some((card) => card.textContent.includes("Harbour") && !card.click())`)
	opened := time.Now()
	require.Eventually(t, locked(func() bool { return came["rung0-.m3u8"] == 8 && came["sound.m3u8"] >= 8 }), time.Minute, 50*time.Millisecond)
	t.Logf("the start was in hand %v after the details were opened", time.Since(opened))
	require.True(t, locked(func() bool { return len(handed) == 0 })())

	browsertest.Eval[bool](b, `window.heights = [], Boolean(document.querySelector("video").onresize = ({target}) => heights.push(target.videoHeight))`)
	b.Tap(".episode")
	b.WaitFor(`document.querySelector("video").currentTime > 5`)
	require.Equal(t, heights[:1], browsertest.Eval[[]int](b, `[...new Set(heights)].filter(Boolean)`))
	mu.Lock()
	defer mu.Unlock()
	require.Zero(t, cellular)
	require.Equal(t, 8, came["rung0-.m3u8"])
	require.Len(t, came, 2, "nothing more of the picture was fetched")
}
