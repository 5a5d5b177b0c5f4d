package publish

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func night(t *testing.T, titles int) string {
	t.Helper()
	all := files{}
	for i := range titles {
		all[fmt.Sprint(i, "/index.m3u8")] = media("#EXTINF:4,", "0.bin")
		all[fmt.Sprint(i, "/0.bin")] = fmt.Sprint("film ", i)
	}
	return all.write(t)
}

// counting counts the times that a step begins.
func counting(step Step, count *atomic.Int32) Progress {
	return func(_ string, begun Step, _ int64) func(int64) {
		if begun == step {
			count.Add(1)
		}
		return func(int64) {}
	}
}

func TestPublishersShareAListAndEachTitleIsReadOnce(t *testing.T) {
	t.Parallel()
	const titles = 20
	c, dir := origintest.Start(t, 1, nil), night(t, titles)
	var readings atomic.Int32
	p := Publisher{Origin: c.Operator, Progress: counting(Reading, &readings)}
	var machines sync.WaitGroup
	for range 3 {
		machines.Go(func() {
			results, _, err := release(t, p, dir)
			assert.NoError(t, err)
			assert.Len(t, results, titles, "each ends when all are in")
		})
	}
	machines.Wait()
	require.EqualValues(t, titles, readings.Load())

	edited := filepath.Join(dir, "7", "0.bin")
	before, err := os.Stat(edited)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(edited, []byte("FILM 7"), 0o600))
	require.NoError(t, os.Chtimes(edited, before.ModTime(), before.ModTime()))
	_, err = c.Operator.Withdraw(t.Context(), "8")
	require.NoError(t, err)
	p.BringBack = []string{"8"}
	results, _, err := release(t, p, dir)
	require.NoError(t, err)
	require.EqualValues(t, titles+2, readings.Load(), "a rerun reads only what has changed")
	require.EqualValues(t, 2, results["7"].Version, "an edit that keeps the size and the time")
	require.Equal(t, originapi.Live, results["8"].State)
	require.EqualValues(t, 1, results["9"].Version)
}

func TestADeadPublishersTitleIsTakenOver(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	began := time.Now()
	_, err := c.Operator.Claim(t.Context(), originapi.Claim{Name: "0", Holder: "dead"})
	require.NoError(t, err)
	require.NoError(t, c.Operator.Unclaim(t.Context(), originapi.Claim{Name: "0", Holder: "another"}))
	results, _, err := release(t, Publisher{Origin: c.Operator}, night(t, 2))
	require.NoError(t, err)
	require.Len(t, results, 2)
	require.GreaterOrEqual(t, time.Since(began), originapi.ClaimLife, "it was left to its holder until then")
}

// pausedOrigin does something else before its first commit.
type pausedOrigin struct {
	*originapi.Client
	meanwhile func()
}

func (o pausedOrigin) CommitOnce(ctx context.Context, draft *title.Manifest, request originapi.Commit) (originapi.Title, error) {
	o.meanwhile()
	return o.Client.CommitOnce(ctx, draft, request)
}

func TestSlowCommitsDoNotKeepTheNextTitlesFromTheLink(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	ctx, allWait := context.WithTimeout(t.Context(), time.Minute)
	defer allWait()
	var commits atomic.Int32
	slow := pausedOrigin{c.Operator, func() {
		if commits.Add(1) == 2*titlesAtOnce {
			allWait()
		}
		<-ctx.Done()
	}}
	results, _, err := release(t, Publisher{Origin: slow}, night(t, titlesInHand+1))
	require.NoError(t, err)
	require.Len(t, results, titlesInHand+1)
	require.ErrorIs(t, ctx.Err(), context.Canceled, "the next titles waited for the first ones' commits")
}

func TestTwoEncodingsOfOneSourceMakeOneVersion(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	// Each run gives other bytes, as an encoder's does.
	encodeOn := func(origin Catalogue, bytes string) (Result, error) {
		e := &encoding{
			files:  newWitness(),
			source: title.Sum([]byte("film.mp4")),
			make: func(_ context.Context, dir string) error {
				return os.CopyFS(dir, os.DirFS(files{"index.m3u8": media("#EXTINF:4,", "0.bin"), "0.bin": bytes}.write(t)))
			},
			read: func(ctx context.Context, dir string) (*Package, error) { return ReadHLS(ctx, "film", dir, nil) },
		}
		return Publisher{Origin: origin, Work: t.TempDir()}.sendUntilIn(t.Context(), Item{Name: "film"}, 0, title.Hash{}, e.send)
	}
	var first Result
	second, err := encodeOn(pausedOrigin{c.Operator, sync.OnceFunc(func() { first, _ = encodeOn(c.Operator, "quick") })}, "paused")
	require.NoError(t, err)
	require.EqualValues(t, 1, second.Version)
	require.Equal(t, first.Manifest, second.Manifest)
}

func TestTwoProcessesInOneFolderCutOnce(t *testing.T) {
	t.Parallel()
	var cuts atomic.Int32
	p := Publisher{Origin: origintest.Start(t, 1, nil).Operator, Work: t.TempDir(), Progress: counting(Cutting, &cuts)}
	item := Item{Name: "film", Source: video(t, "film.mp4")}
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() {
			result, err := p.Publish(t.Context(), item)
			assert.NoError(t, err)
			assert.EqualValues(t, 1, result.Version)
		})
	}
	both.Wait()
	p.Work = t.TempDir()
	_, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.EqualValues(t, 1, cuts.Load(), "nor does another machine cut it again")
}

func TestEachCommandThatAsksForANewVersionCutsAgain(t *testing.T) {
	t.Parallel()
	c, dir := origintest.Start(t, 1, nil), packaged(t, testPicture+testCoding+"-t 1 film.mp4").write(t)
	film := filepath.Join(dir, "film.mp4")
	items := []Item{{Name: "a", Source: film}, {Name: "b", Source: film}}
	for _, count := range []int{2, 2, 1} {
		var cuts atomic.Int32
		p := Publisher{Origin: c.Operator, Work: t.TempDir(), NewVersion: true, Progress: counting(Cutting, &cuts)}
		require.NoError(t, p.Release(t.Context(), items[:count], func(_ Item, result Result, err error) {
			assert.NoError(t, err)
			assert.EqualValues(t, 1, result.Version, "the bytes are the same")
		}))
		require.EqualValues(t, count, cuts.Load())
	}
}

func TestAnInterruptedListOfNewVersionsGoesOn(t *testing.T) {
	t.Parallel()
	c, dir := origintest.Start(t, 1, nil), packaged(t, testPicture+testCoding+"-t 1 film.mp4").write(t)
	film := filepath.Join(dir, "film.mp4")
	items := []Item{{Name: "a", Source: film}, {Name: "b", Source: film}}
	var cuts atomic.Int32
	p := Publisher{Origin: c.Operator, Work: t.TempDir(), NewVersion: true, Progress: counting(Cutting, &cuts)}

	// The first run is stopped with one title in, since another publisher has the other in hand.
	held := originapi.Claim{Name: "b", Holder: "another"}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	first := p
	first.Origin = heldBack{p.Origin, held}
	require.ErrorIs(t, first.Release(ctx, items, func(Item, Result, error) { stop() }), context.Canceled)
	require.EqualValues(t, 1, cuts.Swap(0))

	for _, want := range []int{1, 2} { // Once the list is finished, the same command starts afresh.
		require.NoError(t, p.Release(t.Context(), items, func(_ Item, _ Result, err error) { assert.NoError(t, err) }))
		require.EqualValues(t, want, cuts.Swap(0))
	}
}

// heldBack is an origin at which a claim never ends.
type heldBack struct {
	Catalogue
	held originapi.Claim
}

func (o heldBack) Claim(ctx context.Context, claim originapi.Claim) (originapi.Claimed, error) {
	if claim.Name == o.held.Name {
		return originapi.Claimed{Holder: o.held.Holder}, nil
	}
	return o.Catalogue.Claim(ctx, claim)
}

func TestAListOfNewVersionsGoesOnAfterATitleHasFailed(t *testing.T) {
	t.Parallel()
	c, dir := origintest.Start(t, 1, nil), packaged(t, testPicture+testCoding+"-t 1 film.mp4").write(t)
	items := []Item{{Name: "a", Source: filepath.Join(dir, "film.mp4")}, {Name: "b", Source: filepath.Join(dir, "late.mp4")}}
	var cuts atomic.Int32
	p := Publisher{Origin: c.Operator, Work: t.TempDir(), NewVersion: true, Progress: counting(Cutting, &cuts)}
	require.NoError(t, p.Release(t.Context(), items, func(item Item, _ Result, err error) { assert.Equal(t, item.Name == "b", err != nil) }))
	require.EqualValues(t, 1, cuts.Swap(0))

	items[1].Source = items[0].Source
	for _, want := range []int{1, 2} {
		require.NoError(t, p.Release(t.Context(), items, func(_ Item, _ Result, err error) { assert.NoError(t, err) }))
		require.EqualValues(t, want, cuts.Swap(0))
	}
}
