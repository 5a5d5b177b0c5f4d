package blob

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

// badSector is a file whose second sector can't be read.
type badSector struct{ *bytes.Reader }

func (f badSector) ReadAt(into []byte, offset int64) (int, error) {
	if offset >= 2*sectorBytes || offset+int64(len(into)) <= sectorBytes {
		return f.Reader.ReadAt(into, offset)
	}
	n, _ := f.Reader.ReadAt(into[:max(0, sectorBytes-offset)], offset)
	return n, syscall.EIO
}

func TestAStartFindsEverySlotThatAReadFinds(t *testing.T) {
	var objects []title.Object
	for i := range 250 {
		objects = append(objects, title.NewObject([]byte{byte(i)}))
	}
	path := filepath.Join(t.TempDir(), "pack")
	written, err := writePack(path, 1, objects, new(atomic.Bool))
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	file := badSector{bytes.NewReader(data)}
	var readable []entry
	for _, e := range written {
		run, _ := readRun(file, int64(len(data)), e.Place, []title.Hash{e.Hash})
		readable = append(readable, run...)
	}
	require.Len(t, readable, 250-86)
	found, err := readPack(file, int64(len(data)), 1)
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, readable, found)
}
