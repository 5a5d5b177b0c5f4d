package publish

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAnEarlierReleasesLabelsDoNotPassForTodays(t *testing.T) {
	t.Parallel()
	asEarlier := strings.NewReplacer(hls.Commentary, "", "Director", "Sound 2")
	for name, label := range map[string]string{"film.mkv": "-disposition:a:1 comment ", "film.mp4": "-metadata:s:a:1 title=Director "} {
		dir := packaged(t, testPicture+testSound+testCoding+"-t 1 -map 0 -map 1 -map 1 -ac 2 "+label+name).write(t)
		p, item := Publisher{Origin: origintest.Start(t, 1, nil).Operator, Work: t.TempDir()}, Item{Name: "film", Source: filepath.Join(dir, name)}
		cuts, err := p.cutsOf(t.Context(), item, newWitness())
		require.NoError(t, err)
		cutToday := cuts.toMP4.make
		cuts.toMP4.make = func(ctx context.Context, out string) error {
			require.NoError(t, cutToday(ctx, out))
			top, err := os.ReadFile(filepath.Join(out, "top.m3u8"))
			require.NoError(t, err)
			return os.WriteFile(filepath.Join(out, "top.m3u8"), []byte(asEarlier.Replace(string(top))), 0o600)
		}
		_, err = p.sendUntilIn(t.Context(), item, 0, title.Hash{}, cuts.send)
		require.NoError(t, err)

		_, err = p.Publish(t.Context(), item)
		require.ErrorContains(t, err, "give --new-version", name)
		item.Forecast = new(7.0)
		changed, err := p.Publish(t.Context(), item)
		require.NoError(t, err, "its terms can still be changed")
		require.EqualValues(t, 1, changed.Version)

		for _, p.NewVersion = range []bool{true, false} {
			again, err := p.Publish(t.Context(), item)
			require.NoError(t, err, name)
			require.EqualValues(t, 2, again.Version)
		}
	}
}
