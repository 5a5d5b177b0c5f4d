package publish

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

// fakeOrigin keeps the origin's rules for publishing, in memory.
type fakeOrigin struct {
	mu     sync.Mutex
	chunks map[title.Hash][]byte
	titles map[string]*title.Manifest
	// sources has what each title was encoded from.
	sources   map[string]title.Hash
	forecasts map[string]float64
	// room is the number of chunks after which the disk is full, and beforeCommit runs once.
	room         int
	beforeCommit func()
}

func newOrigin() *fakeOrigin {
	return &fakeOrigin{chunks: map[title.Hash][]byte{}, titles: map[string]*title.Manifest{}, sources: map[string]title.Hash{}, forecasts: map[string]float64{}, room: 1 << 20}
}

func (o *fakeOrigin) Title(_ context.Context, name string) (originapi.Title, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.titles[name] == nil {
		return originapi.Title{Name: name, State: originapi.Unknown}, nil
	}
	return originapi.Title{Name: name, State: originapi.Live, Source: o.sources[name], Forecast: o.forecasts[name], Manifest: o.titles[name].Content()}, nil
}

func (o *fakeOrigin) Titles(context.Context) ([]originapi.Title, error) { return nil, nil }

func (o *fakeOrigin) ManifestToChange(_ context.Context, digest title.Hash) (*title.Manifest, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range o.titles {
		if m.Content() == digest {
			return m, nil
		}
	}
	return nil, wire.Errorf(http.StatusGone, "no such manifest")
}

func (o *fakeOrigin) CommitOnce(ctx context.Context, draft *title.Manifest, request originapi.Commit) (originapi.Title, error) {
	entry, err := o.Commit(ctx, draft, request.Forecast)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sources[draft.Name] = request.Source
	return entry, err
}

// Claim takes its caller for the only publisher. Several are tested on a real origin.
func (o *fakeOrigin) Claim(_ context.Context, claim originapi.Claim) (originapi.Claimed, error) {
	return originapi.Claimed{Holder: claim.Holder}, nil
}

func (o *fakeOrigin) Unclaim(context.Context, originapi.Claim) error { return nil }

func (o *fakeOrigin) Missing(_ context.Context, hashes []title.Hash) ([]title.Hash, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(hashes, func(h title.Hash) bool { return o.chunks[h] != nil }), nil
}

func (o *fakeOrigin) Upload(_ context.Context, objects []title.Object) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if err := title.Verify(objects...); err != nil {
		return err
	}
	for _, object := range objects {
		if len(o.chunks) >= o.room {
			return wire.Errorf(http.StatusInsufficientStorage, "the disk is full")
		}
		o.chunks[object.Hash] = slices.Clone(object.Data)
	}
	return nil
}

func (o *fakeOrigin) Commit(_ context.Context, draft *title.Manifest, forecast float64) (originapi.Title, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.beforeCommit != nil {
		o.beforeCommit()
		o.beforeCommit = nil
	}
	for _, c := range draft.Tracks[0].Chunks {
		if o.chunks[c.Hash] == nil {
			return originapi.Title{}, wire.Errorf(http.StatusFailedDependency, "chunks are missing")
		}
	}
	next := *draft
	if current := o.titles[draft.Name]; current == nil {
		next.Version = 1
	} else if next.Version = current.Version; current.Content() != draft.Content() {
		next.Version++
	}
	o.titles[draft.Name] = &next
	o.forecasts[draft.Name] = forecast
	return originapi.Title{Name: draft.Name, Version: next.Version, Forecast: forecast}, nil
}

func TestSendResumesAfterAFullDisk(t *testing.T) {
	origin := newOrigin()
	origin.room = 700
	p, err := Synthetic("film", 1, 2000, 100, 4)
	require.NoError(t, err)
	_, err = Send(t.Context(), origin, p, 1, nil)
	require.ErrorContains(t, err, "the disk is full")
	require.Empty(t, origin.titles)

	origin.room = 2000
	origin.beforeCommit = func() { delete(origin.chunks, p.Manifest.Tracks[0].Chunks[5].Hash) }
	result, err := Send(t.Context(), origin, p, 1, nil)
	require.NoError(t, err)
	require.Equal(t, int64(1301*100), result.Sent, "what was missing, and the chunk lost before the commit")
	require.Len(t, origin.chunks, 2000)
}

func TestPackageThatChangesIsNotPublished(t *testing.T) {
	dir := files{"index.m3u8": media("#EXTINF:4,", "0.bin"), "0.bin": "old"}.write(t)
	p, err := ReadHLS(t.Context(), "film", dir, nil)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "0.bin"), []byte("new"), 0o600))
	origin := newOrigin()
	_, err = Send(t.Context(), origin, p, 1, nil)
	require.ErrorContains(t, err, "changed while it was being published")
	require.Empty(t, origin.titles)
}

func release(t *testing.T, p Publisher, source string) (results map[string]Result, failures map[string]error, err error) {
	t.Helper()
	items, _, err := Items(source)
	require.NoError(t, err)
	results, failures = map[string]Result{}, map[string]error{}
	err = p.Release(t.Context(), items, func(item Item, r Result, err error) {
		if err != nil {
			failures[item.Name] = err
		} else {
			results[item.Name] = r
		}
	})
	return results, failures, err
}

func TestReleaseGoesOnPastABadTitle(t *testing.T) {
	playlist := media("#EXTINF:4,", "0.bin")
	dir := files{
		"a/index.m3u8": playlist, "a/0.bin": "a", "b/index.m3u8": playlist, "c/index.m3u8": playlist, "c/0.bin": "c", "notes.txt": "x",
		"list.csv": "\ufeffTitle;Path;Forecast;Shares\r\nAção;a;2,5;index.m3u8=0.5\r\n\r\nc;c/index.m3u8;;\r\n",
	}.write(t)
	origin := newOrigin()
	results, failures, err := release(t, Publisher{Origin: origin}, dir)
	require.NoError(t, err)
	require.Len(t, results, 2)
	require.ErrorContains(t, failures["b"], "0.bin is missing")
	require.NotContains(t, origin.titles, "b")

	results, _, err = release(t, Publisher{Origin: origin}, filepath.Join(dir, "list.csv"))
	require.NoError(t, err)
	require.Equal(t, map[string]Result{
		"Ação": {Title: originapi.Title{Name: "Ação", Version: 1, Forecast: 2.5}},
		"c":    {Title: originapi.Title{Name: "c", Version: 1, Forecast: 1}},
	}, results)
	require.InDelta(t, 0.5, origin.titles["Ação"].Tracks[0].Share, 0)

	_, _, err = Items(filepath.Join(files{"list.csv": "title,path\nx,.\ny,gone\n"}.write(t), "list.csv"))
	require.ErrorContains(t, err, "line 3")
	_, _, err = Items(files{"x.mp4": "", "x.mkv": ""}.write(t))
	require.ErrorContains(t, err, `would both be the title "x"`)
}

func video(t *testing.T, name string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	out, err := ffmpegtest.Command(t.Context(), "ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=size=161x91:rate=10", "-f", "lavfi", "-i", "sine",
		"-t", "10", "-c:v", "libx264", "-preset", "ultrafast", "-c:a", "aac", "-movflags", "+faststart", "file:"+path).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return path
}

func TestVideoIsCutOnce(t *testing.T) {
	t.Parallel()
	origin, cuts := newOrigin(), 0
	p := Publisher{Origin: origin, Work: t.TempDir(), Progress: func(_ string, step Step, _ int64) func(int64) {
		if step == Cutting {
			cuts++
		}
		return func(int64) {}
	}}
	item := Item{Name: "film", Source: video(t, "-odd: 100%.mp4")}
	origin.room = 1
	_, err := p.Publish(t.Context(), item)
	require.ErrorContains(t, err, "the disk is full")
	origin.room = 100
	for range 2 {
		result, err := p.Publish(t.Context(), item)
		require.NoError(t, err)
		require.Equal(t, uint64(1), result.Version)
	}
	require.Equal(t, 1, cuts)
	var lengths []time.Duration
	for _, c := range origin.titles["film"].Tracks[0].Chunks {
		lengths = append(lengths, c.Duration())
	}
	require.Equal(t, []time.Duration{4 * time.Second, 4 * time.Second, 2 * time.Second}, lengths)

	p.Origin = newOrigin()
	_, err = p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.Equal(t, 2, cuts, "another origin needs the chunks again")
}

func TestDamagedVideoIsNotPublished(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"film.mp4", "film.mkv"} {
		path := video(t, name)
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		holed := slices.Clone(whole)
		clear(holed[len(holed)/2:][:4096])
		for _, damaged := range [][]byte{whole[:len(whole)*2/3], holed, []byte("not a video"), nil} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			origin, work := newOrigin(), t.TempDir()
			_, err = Publisher{Origin: origin, Work: work}.Publish(t.Context(), Item{Name: "film", Source: path})
			require.ErrorContains(t, err, name+" is damaged, or not a video")
			require.Empty(t, origin.chunks)
			left, err := os.ReadDir(work)
			require.NoError(t, err)
			require.Empty(t, left)
		}
	}
}

func TestAccentsMayBeSpeltEitherWay(t *testing.T) {
	const typed, fromMac = "caf\u00e9", "cafe\u0301"
	for onDisk, listed := range map[string]string{typed: fromMac, fromMac: typed} {
		dir := files{
			onDisk + "/index.m3u8": media("#EXTINF:4,", "0.bin"), onDisk + "/0.bin": "a", "list.csv": "title,path\n" + listed + "," + listed + "\n",
		}.write(t)
		origin := newOrigin()
		_, _, err := release(t, Publisher{Origin: origin}, filepath.Join(dir, "list.csv"))
		require.NoError(t, err)
		require.Contains(t, origin.titles, typed)

		origin.titles = map[string]*title.Manifest{fromMac: origin.titles[typed]}
		_, _, err = release(t, Publisher{Origin: origin}, filepath.Join(dir, "list.csv"))
		require.NoError(t, err)
		require.Equal(t, listed == typed, origin.titles[typed] != nil, "a title that exists keeps its name")
	}
}
