package blob

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestAStartServesAtOnceAndCallsNothingLostBeforeItHasLooked(t *testing.T) {
	dir, indexDir := t.TempDir(), t.TempDir()
	indexed, later := title.NewObject([]byte("indexed")), title.NewObject([]byte("written just before a crash"))
	d, err := OpenIndexed(dir, indexDir, 0)
	require.NoError(t, err)
	require.NoError(t, d.Put(t.Context(), []title.Object{indexed}))
	require.NoError(t, d.Close())
	require.NoError(t, restart(t, dir).Put(t.Context(), []title.Object{later}))

	slow := make(chan struct{})
	d = &Disk{dir: dir}
	d.openPack = func(path string) (packFile, error) {
		if path == d.path(2) {
			<-slow
		}
		return openFile(path)
	}
	require.NoError(t, d.start(indexDir, writeWait))
	requireGives(t, d, indexed)
	_, err = d.Open(t.Context(), later.Hash)
	require.Error(t, err)
	require.False(t, Lost(err))

	close(slow)
	require.NoError(t, d.Surveyed(t.Context()))
	requireGives(t, d, later)
	require.NoError(t, d.Close())
}
