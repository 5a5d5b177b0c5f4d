package s3

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAnswerThatStallsInMidBodyFails(t *testing.T) {
	t.Parallel()
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "half")
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer bucket.Close()
	transport, err := newTransport(false, time.Second)
	require.NoError(t, err)
	answer, err := (&http.Client{Transport: transport}).Get(bucket.URL)
	if err == nil {
		defer answer.Body.Close()
		_, err = io.ReadAll(answer.Body)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
