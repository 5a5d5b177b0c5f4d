package tablet

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

type headerWatcher struct {
	*httptest.ResponseRecorder
	see func()
}

func (w headerWatcher) WriteHeader(status int) {
	w.see()
	w.ResponseRecorder.WriteHeader(status)
}

// ffmpeg asks for the next chunk as soon as it has a header. If that request got in first, the two would wait for each other.
func TestFFmpegsRequestHasItsPlaceBeforeItsHeaderGoesOut(t *testing.T) {
	w := newWorld(t)
	w.ladder(2, 0.2)
	r := w.rider().goTo(w.ap(&fakeAP{}))
	request := httptest.NewRequestWithContext(r.limit(), http.MethodGet, r.chunkURLs()[0], nil)
	request.Header.Set(asFFmpeg[0], asFFmpeg[1])
	var places int
	answer := headerWatcher{httptest.NewRecorder(), func() {
		view := r.viewAt(r.seats.Own.Views.Describe()[0].ID)
		r.locked(func() { places = view.feeds[0].outwaited[0] })
	}}
	r.Handler().ServeHTTP(answer, fromLoopback(request))
	require.Equal(t, http.StatusOK, answer.Code)
	require.Equal(t, 1, places)
}
