package cluster

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
)

type slowRadio struct{ http.ResponseWriter }

func (slowRadio) Write(p []byte) (int, error) {
	time.Sleep(time.Second)
	return len(p), nil
}

func TestAShapedRadioIsBusyJustWhileItHasBytesToCarry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var times airtimes
		starved := times.handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for range 2 {
				time.Sleep(time.Minute)
				_, err := w.Write([]byte("a piece"))
				assert.NoError(t, err)
			}
		}))
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, apapi.PathChunks+"film/0", nil)
		var answers sync.WaitGroup
		for range 3 {
			answers.Go(func() { starved.ServeHTTP(slowRadio{}, request) })
		}
		time.Sleep(time.Minute + time.Second/2)
		require.Equal(t, time.Second/2, times.of(request.RemoteAddr).busy())
		answers.Wait()
		require.Equal(t, 2*time.Second, times.of(request.RemoteAddr).busy())
		require.Zero(t, times.of("another tablet").busy())
	})
}
