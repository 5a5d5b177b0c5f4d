package shelf

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestAChunkThatChangesOnTheDiskIsNeverGiven(t *testing.T) {
	right := bytes.Repeat([]byte("film"), leastSpare)
	c, disk := title.Chunk{Hash: title.Sum(right), Size: int32(len(right))}, Disk(t.TempDir())
	flipped := bytes.Clone(right)
	flipped[len(right)/2] ^= 1
	same, later := newChecked(disk), newChecked(disk)
	require.NoError(t, same.Put(c.Hash, right))
	for run, s := range map[string]Shelf{"the run that stored it": same, "a later run": later} {
		for _, wrong := range [][]byte{flipped, right[1:], append(bytes.Clone(right), 0), nil} {
			require.NoError(t, os.WriteFile(disk.Path(c.Hash), right, 0o600))
			b, err := s.Get(c)
			require.NoError(t, err, run)
			require.NoError(t, c.Verify(b), run)
			s.Reuse(b) // The next read may find the right bytes in its buffer.

			require.NoError(t, os.WriteFile(disk.Path(c.Hash), wrong, 0o600))
			_, err = s.Get(c)
			require.ErrorIs(t, err, title.ErrWrongBytes, run)
		}
	}
	same.Remove(c.Hash)
	require.Empty(t, same.prints)
}
