package origin_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func (r release) outline() ([]byte, error) {
	path := originapi.PathBlobs + r.manifest.String() + "?" + originapi.ParameterOutline
	resp, err := r.c.Client(r.c.Authority.Bundle).Do(r.t.Context(), originapi.Request{Method: http.MethodGet, Path: path})
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

func TestOnlyALongTitleThatIsOpenHasAnOutline(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		_, objects := origintest.Draft("any", 1, 1200, 40)

		long := releaseOf(t, c, "long", objects, originapi.Licence{})
		outline, err := long.outline()
		require.NoError(t, err)
		require.Less(t, len(outline), title.OutlinedFrom/3)
		m, digest, err := title.DecodeOutline(outline)
		require.NoError(t, err)
		require.Equal(t, long.manifest, digest)
		require.Equal(t, objects[0].Hash, m.Track(long.track).Chunks[0].Hash)
		require.False(t, title.IsOutlineOf(outline[:len(outline)-1], digest))

		short := releaseOf(t, c, "short", objectsOf(2), originapi.Licence{})
		whole, err := short.outline()
		require.NoError(t, err)
		require.Equal(t, short.manifest, title.Sum(whole))

		_, err = releaseOf(t, c, "embargoed", objects, from(nextYear)).outline()
		require.Equal(t, http.StatusNotFound, wire.Status(err))
	})
}
