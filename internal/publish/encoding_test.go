package publish

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAKeptCutThatIsDamagedIsMadeAgain(t *testing.T) {
	t.Parallel()
	origin := newOrigin()
	origin.room = 0
	dir := packaged(t, testPicture+testCoding+"-t 1 film.mp4").write(t)
	p, item := Publisher{Origin: origin, Work: t.TempDir()}, Item{Name: "film", Source: filepath.Join(dir, "film.mp4")}
	_, err := p.Publish(t.Context(), item)
	require.ErrorContains(t, err, "the disk is full")

	kept, err := filepath.Glob(filepath.Join(p.Work, "*", "*"))
	require.NoError(t, err)
	require.NotEmpty(t, kept)
	for _, file := range kept {
		require.NoError(t, os.Truncate(file, 0))
	}
	origin.room = 100
	_, err = p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.Len(t, origin.titles["film"].Tracks, 4)
}
