package s3

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// inMidBody runs a test on each kind of bucket whose first answer stops between its two parts.
func inMidBody(t *testing.T, begun, rest string, test func(ctx context.Context, store *Store, fault string)) {
	for fault, stalls := range map[string]bool{"it stalls": true, "it breaks": false} {
		var answers atomic.Int32
		bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodHead {
				return
			}
			w.Header().Set("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
			w.Header().Set("Content-Length", strconv.Itoa(len(begun+rest)))
			_, _ = io.WriteString(w, begun)
			_ = http.NewResponseController(w).Flush()
			if answers.Add(1) > 1 {
				_, _ = io.WriteString(w, rest)
			} else if stalls {
				<-r.Context().Done()
			}
		}))
		t.Cleanup(bucket.Close)
		ctx, cancel := context.WithTimeout(t.Context(), silenceLimit/2)
		t.Cleanup(cancel)
		store, err := Open(ctx, Config{URL: bucket.URL + "/bucket", Region: "local", AccessKey: "key", SecretKey: "secret"}, "titles")
		require.NoError(t, err)
		test(ctx, store, fault)
	}
}

func TestAnAnswerThatStopsInMidBodyIsAskedForAgain(t *testing.T) {
	t.Parallel()
	inMidBody(t, "half", "rest", func(ctx context.Context, store *Store, fault string) {
		note, err := store.Note(ctx, "note")
		require.NoError(t, err, fault)
		require.Equal(t, "halfrest", note, fault)
	})
}

func TestAListingThatStopsInMidBodyIsAskedForAgain(t *testing.T) {
	t.Parallel()
	const begun, rest = "<ListBucketResult>", "<Contents><Key>key</Key></Contents></ListBucketResult>"
	inMidBody(t, begun, rest, func(ctx context.Context, store *Store, fault string) {
		require.Equal(t, map[string]error{"key": nil}, maps.Collect(store.keys(ctx, "")), fault)
	})
}
