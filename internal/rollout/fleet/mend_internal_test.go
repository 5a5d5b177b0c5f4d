package fleet

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// thinUplink is a site that sends a chunk at so many bytes a second.
type thinUplink struct {
	data []byte
	rate int
}

func (u thinUplink) RoundTrip(r *http.Request) (*http.Response, error) {
	body, sending := io.Pipe()
	go func() {
		rest := bytes.NewBuffer(u.data)
		for rest.Len() > 0 && pause.For(r.Context(), time.Second) {
			_, _ = sending.Write(rest.Next(u.rate)) // The reader may have gone.
		}
		sending.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(u.data)), Body: body, Header: http.Header{}, Request: r}, nil
}

func TestALostChunkComesOverAThinUplinkButNotInATrickle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data := make([]byte, 8e6)
		want := title.Chunk{Hash: title.Sum(data), Size: int32(len(data))}
		got, err := fetchCopy(t.Context(), thinUplink{data, 50e3}, "site", chunk.ID{}, want)
		require.NoError(t, err)
		require.Len(t, got, len(data))

		began := time.Now()
		_, err = fetchCopy(t.Context(), thinUplink{data, 10}, "site", chunk.ID{}, want)
		require.Error(t, err)
		require.Less(t, time.Since(began), time.Minute)
	})
}
