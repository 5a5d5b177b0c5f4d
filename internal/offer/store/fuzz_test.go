package store

import (
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/offer/disk"
)

func diskWithIndex(t *testing.T, content []byte) disk.FS {
	fs := &disk.Model{}
	f, err := fs.Open(indexNames[0])
	require.NoError(t, err)
	_, err = f.WriteAt(content, 0)
	require.NoError(t, err)
	return fs
}

// snapshotOf frames any bytes as a snapshot's records.
func snapshotOf(records []byte, number uint64) []byte {
	b := le.AppendUint64(append([]byte(indexMagic), indexVersion, frameSnapshot), number)
	b = append(le.AppendUint32(b, uint32(len(records))), records...)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func TestNewerIndexIsRefused(t *testing.T) {
	b := snapshotOf(nil, 1)[:frameHead]
	b[len(indexMagic)]++
	_, err := Open(diskWithIndex(t, le.AppendUint32(b, crc32.Checksum(b, castagnoli))), 1e6)
	require.ErrorContains(t, err, "version 2 is newer")
}

// FuzzIndex tries its input as an index file, and as the records of a frame with a good checksum.
// There is no chunk file, so no chunk may come out of it.
func FuzzIndex(f *testing.F) {
	c, _ := content(1, 5000)
	records := appendID(appendPut(append(appendHeaderStart(nil, header{7, []byte("state")}), "state"...), newEntry(c, Copy, []extent{{0, 1}, {5, 1}})), tagDelete, c.ID)
	f.Add(records)
	f.Add(records[:len(records)-13])
	f.Add(snapshotOf(records, 3))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, content := range [][]byte{b, snapshotOf(b, 1)} {
			if s, err := Open(diskWithIndex(t, content), 1e6); err == nil {
				require.Empty(t, s.Copies())
			}
		}
	})
}
