package backup

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

func TestALargeBackupIsReadWholeByDefault(t *testing.T) {
	f, err := open(t.TempDir())
	require.NoError(t, err)
	defer f.Close()
	// The manifests say that their chunks are 14 GB in all.
	chunks := slices.Repeat([]title.Chunk{{Hash: title.Sum([]byte("still")), Size: 3e6, Micros: 4e6}}, 500)
	var snapshot originapi.Snapshot
	manifests := map[title.Hash][]byte{}
	for film := range copiers + 1 {
		manifest := title.Manifest{
			Name: fmt.Sprint(film), Version: 1, Entry: "index.m3u8",
			Tracks: []title.Track{{Playlist: "index.m3u8", Share: 1, Chunks: chunks}},
			Files:  []title.File{{Path: "index.m3u8", Parts: []title.Part{{Inline: []byte("#EXTM3U\n")}}}},
		}
		encoded, err := manifest.Encode()
		require.NoError(t, err)
		manifests[title.Sum(encoded)] = encoded
		snapshot.Manifests = append(snapshot.Manifests, title.Sum(encoded))
	}
	from := source{
		manifest: func(_ context.Context, digest title.Hash) ([]byte, error) { return manifests[digest], nil },
		chunk:    func(context.Context, title.Chunk) ([]byte, error) { return []byte("still"), nil },
		lacks:    originLacks,
	}
	for range 2 {
		_, unread, err := f.update(t.Context(), from, snapshot, DefaultReread)
		require.NoError(t, err)
		require.Zero(t, unread)
	}
}
