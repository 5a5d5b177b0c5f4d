package cli_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
)

func TestALastResortIsAddedUnderTheTitlesTerms(t *testing.T) {
	d := newDesk(t, nil)
	film := filepath.Join(t.TempDir(), "film.m3u8")
	const busy = "-v error -f lavfi -i testsrc2=s=320x180:r=10:d=2,noise=alls=20:allf=t -preset ultrafast -b:v 900k -hls_playlist_type vod"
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
