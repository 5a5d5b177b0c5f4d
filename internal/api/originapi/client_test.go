package originapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

var (
	content = []byte("the bytes of a chunk")
	wanted  = title.Chunk{Hash: title.Sum(content), Size: int32(len(content))}
)

func good(w http.ResponseWriter, r *http.Request) {
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
}

// clientOf makes a client that tries the handlers in order.
func clientOf(t *testing.T, handlers ...http.HandlerFunc) *Client {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	credential, err := authority.Issue(trust.RoleOrigin, "origin1")
	require.NoError(t, err)
	var addresses []string
	for _, handler := range handlers {
		server := httptest.NewUnstartedServer(handler)
		server.TLS = credential.ServerTLS()
		server.StartTLS()
		t.Cleanup(server.Close)
		addresses = append(addresses, server.URL)
	}
	client := New(addresses, authority.Bundle, Options{})
	for client.preferred.Load() != 0 || !slices.IsSorted(client.from(0)) {
		client.Number(rand.Uint64())
	}
	return client
}

func TestABadNodeIsPassedOverAndLeftAlone(t *testing.T) {
	for name, bad := range map[string]http.HandlerFunc{
		"not ready":   func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"silent":      func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"wrong bytes": func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(bytes.ToUpper(content)) },
		"ends early": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = w.Write(content[:5])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var calls atomic.Int32
			client := clientOf(t, func(w http.ResponseWriter, r *http.Request) { calls.Add(1); bad(w, r) }, good)
			for range 3 {
				data, err := client.Chunk(t.Context(), wanted)
				require.NoError(t, err)
				require.Equal(t, content, data)
			}
			require.LessOrEqual(t, calls.Load(), int32(1))
		})
	}
}

func TestARangeMustBeTheOneAskedFor(t *testing.T) {
	answering := func(byteRange string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Range", byteRange)
			good(w, r)
		}
	}
	body, err := clientOf(t, answering(""), answering("bytes=4-9"), answering("bytes=0-15"), good).OpenChunk(t.Context(), wanted, 4, Grounds{})
	require.NoError(t, err)
	defer body.Close()
	rest, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, content[4:], rest)
}

func TestARefusalIsFinal(t *testing.T) {
	_, err := clientOf(t, http.NotFound, good).Chunk(t.Context(), wanted)
	require.Equal(t, http.StatusNotFound, wire.Status(err))
}

// A relaying access point can't pass off an older answer, another title's, or one of its own.
func FuzzLookup(f *testing.F) {
	authority, err := trust.NewAuthority()
	require.NoError(f, err)
	impostor, err := trust.NewAuthority()
	require.NoError(f, err)
	want := Lookup{Name: "film", Nonce: "new", State: Live, Version: 2}
	sign := func(lookup Lookup, by *trust.Authority) []byte {
		answer, err := lookup.Sign(by)
		require.NoError(f, err)
		f.Add(answer)
		return answer
	}
	_, err = OpenLookup(authority.Bundle, sign(want, authority), "film", "new")
	require.NoError(f, err)
	sign(Lookup{Name: "film", Nonce: "old", State: Live, Version: 1}, authority)
	sign(Lookup{Name: "other", Nonce: "new", State: Live, Version: 2}, authority)
	sign(Lookup{Name: "film", Nonce: "new", State: Live, Version: 1}, impostor)
	f.Fuzz(func(t *testing.T, answer []byte) {
		if got, err := OpenLookup(authority.Bundle, answer, "film", "new"); err == nil {
			require.Equal(t, want, got)
		}
	})
}

func TestUploadsAreSpreadOverTheNodesThatAnswer(t *testing.T) {
	var uploads [4]atomic.Int32
	node := func(i int, answer http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == PathUpload {
				uploads[i].Add(1)
			}
			answer(w, r)
		}
	}
	silent := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	failsUploads := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == PathUpload {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	client := clientOf(t, node(0, good), node(1, good), node(2, silent), node(3, failsUploads))
	firstHasAnswered := func() bool { // It may also get uploads before its probe has ended.
		client.uploads.mu.Lock()
		defer client.uploads.mu.Unlock()
		return client.uploads.nodes[0].answers
	}
	for uploads[1].Load() == 0 || uploads[3].Load() == 0 || !firstHasAnswered() {
		require.NoError(t, client.Upload(t.Context(), nil))
		require.Less(t, uploads[0].Load(), int32(100_000), "all go to one node")
	}
	before := uploads[1].Load()
	for range 10 {
		require.NoError(t, client.Upload(t.Context(), nil))
	}
	require.EqualValues(t, 5, uploads[1].Load()-before)
	require.Zero(t, uploads[2].Load())
	require.EqualValues(t, 1, uploads[3].Load())
}

// nodesAt answers for each host after its own delay, and counts its uploads.
type nodesAt struct {
	delays  map[string]time.Duration
	mu      sync.Mutex
	uploads map[string]int
}

func (n *nodesAt) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == PathUpload {
		n.mu.Lock()
		n.uploads[r.URL.Hostname()]++
		n.mu.Unlock()
	}
	if !pause.For(r.Context(), n.delays[r.URL.Hostname()]) {
		return nil, r.Context().Err()
	}
	return httptest.NewRecorder().Result(), nil
}

func TestTheFirstUploadsAreSpreadTooAndWaitLittleForASilentNode(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		nodes := &nodesAt{delays: map[string]time.Duration{"near": time.Millisecond, "far": 400 * time.Millisecond, "silent": time.Hour}, uploads: map[string]int{}}
		client := New([]string{"near", "far", "silent"}, authority.Bundle, Options{WrapTransport: func(http.RoundTripper) http.RoundTripper { return nodes }})
		defer client.Close()
		began := time.Now()
		var uploads errgroup.Group
		for range 12 {
			uploads.Go(func() error { return client.Upload(t.Context(), nil) })
		}
		require.NoError(t, uploads.Wait())
		require.Equal(t, map[string]int{"near": 6, "far": 6}, nodes.uploads)
		require.Less(t, time.Since(began), 1200*time.Millisecond)
		time.Sleep(2 * time.Hour) // The silent node's probe ends.
	})
}

func TestANodeWhoseChunkStallsIsPassedOver(t *testing.T) {
	client := clientOf(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}, good)
	for _, cause := range []error{context.Canceled, errors.New("the source fell silent")} {
		require.Zero(t, client.preferred.Load(), "a caller that merely leaves blames nobody")
		ctx, giveUp := context.WithCancelCause(t.Context())
		body, err := client.OpenChunk(ctx, wanted, 0, Grounds{})
		require.NoError(t, err)
		giveUp(cause)
		_, err = io.ReadAll(body)
		require.Error(t, err)
		require.NoError(t, body.Close())
	}
	require.EqualValues(t, 1, client.preferred.Load())
}
