package cli_test

import (
	"context"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

const busy = "-v error -f lavfi -i testsrc2=s=320x180:r=10:d=2,noise=alls=20:allf=t -preset ultrafast -b:v 900k -hls_playlist_type vod"

func TestALastResortIsAddedUnderTheTitlesTerms(t *testing.T) {
	d := newDesk(t, nil)
	film := filepath.Join(t.TempDir(), "film.m3u8")
	require.NoError(t, exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields(busy), film)...).Run())
	d.do("publish", "--last-resort=false", d.write("list.csv", "title,path,forecast,from,age,synopsis", "soon,"+film+",70,2999-01-01,16,At sea", "gone,"+film+",1,none,,"))
	d.do("withdraw", "gone")
	before := d.entry("soon")
	require.Contains(t, d.do("last-resort", "--all", "--list"), "soon: it was published with --last-resort=false")

	for range 2 {
		d.do("last-resort", "--all", "--work", t.TempDir())
		after := d.entry("soon")
		require.Equal(t, []any{before.Version + 1, before.From, before.Forecast, before.Stamp}, []any{after.Version, after.From, after.Forecast, after.Stamp})
	}
	m, err := d.Operator.ManifestToChange(t.Context(), d.entry("soon").Manifest)
	require.NoError(t, err)
	_, hasCard := m.Card()
	require.True(t, hasCard)
	require.Equal(t, new(16), m.Details.Age)
	require.True(t, m.Ladders()[0][1].LastResort)
	require.Empty(t, d.do("last-resort", "--all", "--list"))

	_, err = d.try("last-resort", "gone")
	require.ErrorContains(t, err, "it is withdrawn")
	require.Equal(t, originapi.Withdrawn, d.entry("gone").State)
}

// overtaken has something happen before the first chunk is read.
type overtaken struct {
	*originapi.Client
	first func()
}

func (o overtaken) Chunk(ctx context.Context, want title.Chunk) ([]byte, error) {
	o.first()
	return o.Client.Chunk(ctx, want)
}

func TestALastResortIsMadeOfTheFilmThatReplacedAPurgedOne(t *testing.T) {
	d := newDesk(t, nil)
	publishAt := func(rate string) {
		film := filepath.Join(t.TempDir(), "film.m3u8")
		require.NoError(t, exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields(busy), "-b:v", rate, film)...).Run())
		d.do("publish", "--last-resort=false", "--name", "film", film)
	}
	publishAt("900k")
	first, err := d.Operator.ManifestToChange(t.Context(), d.entry("film").Manifest)
	require.NoError(t, err)
	replace := sync.OnceFunc(func() {
		publishAt("800k")
		d.do("purge", "film")
		require.Eventually(t, func() bool {
			_, err := d.Operator.Chunk(t.Context(), first.Tracks[0].Chunks[0])
			return err != nil
		}, 2*time.Minute, 50*time.Millisecond)
	})
	result, added, err := publish.Publisher{Origin: d.Operator, Work: t.TempDir()}.AddLastResorts(t.Context(), overtaken{d.Operator, replace}, "film")
	require.NoError(t, err)
	require.True(t, added)
	require.EqualValues(t, 3, result.Version)
}

func TestAPublishPrintsTheCataloguesOwnEntry(t *testing.T) {
	d, film := newDesk(t, nil), filepath.Join(t.TempDir(), "film.m3u8")
	require.NoError(t, exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields(busy), film)...).Run())
	var printed map[string]any
	require.NoError(t, json.NewDecoder(strings.NewReader(d.do("publish", "--last-resort=false", "--json", "--name", "film", film))).Decode(&printed))
	delete(printed, "sent_bytes")
	got, err := json.Marshal(printed)
	require.NoError(t, err)
	want, err := json.Marshal(d.entry("film"))
	require.NoError(t, err)
	require.JSONEq(t, string(want), string(got))
}
