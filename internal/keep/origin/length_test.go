package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
)

func TestATitleIsListedWithThePicturesLength(t *testing.T) {
	t.Parallel()
	subtitles, picture := &chunk.Track{Count: 1, Bytes: 50, Seconds: 5}, &chunk.Track{Count: 10, Bytes: 1e6, Seconds: 4}
	film := Listing{Title: originapi.Title{State: originapi.Live}, Tracks: []Track{{Track: subtitles}, {Track: picture}}}
	require.Equal(t, 40, watchable([]Listing{film}, time.Now())[0].Seconds)
}
