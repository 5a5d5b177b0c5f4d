package fleetapi

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/duty"
)

func serve(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func TestARefusalArrivesWhileTheRequestIsStillOpen(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		wire.WriteError(w, r, wire.Errorf(http.StatusServiceUnavailable, "not ready"))
	})
	_, err := OpenStream(t.Context(), server.Client(), server.URL, time.Minute, func() {})
	require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
}

func TestAStreamEndsWhenTheServerFallsSilent(t *testing.T) {
	server := serve(t, func(w http.ResponseWriter, r *http.Request) {
		link := http.NewResponseController(w)
		var word string
		if link.EnableFullDuplex() == nil && link.Flush() == nil && ReadFrame(r.Body, 100, &word) == nil && WriteFrame(w, word) == nil && link.Flush() == nil {
			_ = ReadFrame(r.Body, 100, &word) // It waits until the client hangs up.
		}
	})
	stream, err := OpenStream(t.Context(), server.Client(), server.URL, 3*time.Second, func() {})
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, stream.Send("echo"))
	var word string
	require.NoError(t, stream.Receive(100, &word))
	require.Equal(t, "echo", word)
	require.ErrorIs(t, stream.Receive(100, &word), ErrSilent)
}

func FuzzReadFrame(f *testing.F) {
	var frame bytes.Buffer
	require.NoError(f, WriteFrame(&frame, &Beat{Report: duty.Report{Capacity: 1}, Contacts: []Contact{{Trip: 1, Enter: 2}}}))
	f.Add(frame.Bytes())
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		var beat Beat
		if ReadFrame(bytes.NewReader(data), 1<<16, &beat) != nil {
			return
		}
		var again bytes.Buffer
		require.NoError(t, WriteFrame(&again, &beat))
		require.NoError(t, ReadFrame(&again, 1<<20, &Beat{}))
	})
}

func FuzzUnpack(f *testing.F) {
	packed, err := Pack([]Site{{Name: "a", Lon: 1}})
	require.NoError(f, err)
	f.Add(packed)
	f.Add(append([]byte{packFormat + 1}, packed[1:]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var sites []Site
		if Unpack(data, &sites) == nil {
			require.EqualValues(t, packFormat, data[0])
		}
	})
}
