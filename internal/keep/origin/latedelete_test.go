package origin_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// slowBucket stands before a bucket, and keeps the first delete of one key back until it is released.
type slowBucket struct {
	bucket http.Handler
	key    string
	// answer is what the sender of that delete gets.
	answer http.HandlerFunc
	once   sync.Once
	kept   chan *http.Request
}

func (s *slowBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	keep := false
	if r.Method == http.MethodDelete && r.URL.Path == s.key {
		s.once.Do(func() { keep = true })
	}
	if !keep {
		s.bucket.ServeHTTP(w, r)
		return
	}
	s.kept <- r.Clone(context.WithoutCancel(r.Context()))
	s.answer(w, r)
}

func TestALateDeleteMissesAChunkThatWasPublishedAgain(t *testing.T) {
	t.Parallel()
	bucket, _ := blobtest.Seaweed(t)
	address, err := url.Parse(bucket.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: address.Scheme, Host: address.Host})
	const stopped = "stopped"
	for name, answer := range map[string]http.HandlerFunc{
		"timeout": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGatewayTimeout) },
		"reset":   func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		stopped: func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			draft, objects := origintest.Draft("film", 1, 4, 5000)
			folder := address.Path + "/" + name
			slow := &slowBucket{bucket: proxy, key: folder + "/v1/titles/" + objects[0].Hash.String(), answer: answer, kept: make(chan *http.Request, 1)}
			front := httptest.NewServer(slow)
			t.Cleanup(front.Close)
			c, config := origintest.New(t, 1), bucket
			config.URL = front.URL + folder
			c.Configs[0].S3 = &config
			c.StartAll()
			c.Publish(draft, objects)
			purge(t, c, "film")
			late := <-slow.kept
			if name == stopped {
				c.Stop(0)
				c.StartAll()
			}
			c.Await(func() error { return publishMissing(t.Context(), c, "film", objects) })

			done := httptest.NewRecorder()
			proxy.ServeHTTP(done, late)
			require.Equal(t, http.StatusNoContent, done.Code)
			c.Stop(0)
			c.StartAll()
			requirePlays(t, c, "film", objects)
			purge(t, c, "film")
			awaitGone(t.Context(), c, objects[0])
		})
	}
}

func purge(t *testing.T, c *origintest.Cluster, name string) {
	_, err := c.Operator.Withdraw(t.Context(), name)
	require.NoError(t, err)
	_, err = c.Operator.Purge(t.Context(), name)
	require.NoError(t, err)
}

// publishMissing sends only the chunks that the origin asks for, as a publisher does.
func publishMissing(ctx context.Context, c *origintest.Cluster, name string, objects []title.Object) error {
	for _, object := range objects {
		missing, err := c.Operator.Missing(ctx, []title.Hash{object.Hash})
		if err == nil && len(missing) > 0 {
			err = c.Operator.Upload(ctx, []title.Object{object})
		}
		if err != nil {
			return err
		}
	}
	_, err := c.Operator.Commit(ctx, origintest.DraftOf(name, objects), 1)
	return err
}
