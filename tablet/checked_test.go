package tablet

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
)

func TestAChunkThatChangesOnTheDiskIsNeverGiven(t *testing.T) {
	right := bytes.Repeat([]byte("film"), leastSpare)
	c, disk := title.Chunk{Hash: title.Sum(right), Size: int32(len(right))}, diskShelf(t.TempDir())
	flipped := bytes.Clone(right)
	flipped[len(right)/2] ^= 1
	same, later := newCheckedShelf(disk), newCheckedShelf(disk)
	require.NoError(t, same.put(c.Hash, right))
	for run, s := range map[string]shelf{"the run that stored it": same, "a later run": later} {
		for _, wrong := range [][]byte{flipped, right[1:], append(bytes.Clone(right), 0), nil} {
			require.NoError(t, os.WriteFile(disk.path(c.Hash), right, 0o600))
			b, err := s.get(c)
			require.NoError(t, err, run)
			require.NoError(t, c.Verify(b), run)
			s.reuse(b) // The next read may find the right bytes in its buffer.

			require.NoError(t, os.WriteFile(disk.path(c.Hash), wrong, 0o600))
			_, err = s.get(c)
			require.ErrorIs(t, err, title.ErrWrongBytes, run)
		}
	}
	same.remove(c.Hash)
	require.Empty(t, same.prints)
}
