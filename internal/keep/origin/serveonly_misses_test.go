package origin_test

import (
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/upstream"
	"velmora.example/roadside.git/internal/media/title"
)

// fullVoters are three voting nodes that can be made slow to lend chunks, and a node that only serves.
type fullVoters struct {
	*origintest.Cluster
	t      *testing.T
	server int
	chunks []title.Object
	// trouble is what the voting nodes do with a request for one of the chunks.
	trouble atomic.Pointer[func(w http.ResponseWriter, r *http.Request, next http.Handler)]
	// lent counts those requests at each.
	lent [3]atomic.Int64
}

func startFullVoters(t *testing.T, chunks int) *fullVoters {
	v := &fullVoters{Cluster: origintest.New(t, 3), t: t}
	for i := range v.lent {
		v.Configs[i].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				trouble := v.trouble.Load()
				if trouble == nil || !strings.HasPrefix(r.URL.Path, upstream.PathObjects) {
					next.ServeHTTP(w, r)
					return
				}
				v.lent[i].Add(1)
				(*trouble)(w, r, next)
			})
		}
	}
	v.StartAll()
	draft, objects := origintest.Draft("film", 1, chunks, 1000)
	v.Publish(draft, objects)
	v.chunks = objects
	v.server, _ = v.AddServer()
	require.NoError(t, v.read(0))
	return v
}

// read asks as a device does, which gives a silent node 2 s. Its next node is the same one.
func (v *fullVoters) read(chunk int) error {
	address := v.Configs[v.server].ServeOnly
	client := originapi.New([]string{address, address}, v.Authority.Bundle, originapi.Options{})
	defer client.Close()
	return readChunk(v.t, client, v.chunks[chunk], originapi.Grounds{})
}

// trickle takes 5 s over a chunk.
func trickle(w http.ResponseWriter, r *http.Request, next http.Handler) {
	next.ServeHTTP(trickler{w}, r)
}

type trickler struct{ http.ResponseWriter }

func (w trickler) Write(data []byte) (int, error) {
	for i := range 10 {
		_, err := w.ResponseWriter.Write(data[i*len(data)/10 : (i+1)*len(data)/10])
		if err != nil {
			return 0, err
		}
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		time.Sleep(500 * time.Millisecond)
	}
	return len(data), nil
}

func TestAServingNodesHitsDoNotWaitForItsMisses(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		misses := 8 * runtime.GOMAXPROCS(0) // twice its turns
		v := startFullVoters(t, 1+misses)
		v.trouble.Store(new(trickle))
		var crowd sync.WaitGroup
		defer crowd.Wait()
		for i := range misses {
			crowd.Go(func() { assert.NoError(t, v.read(1+i)) })
		}
		time.Sleep(time.Second)
		began := time.Now()
		require.NoError(t, v.read(0))
		require.Less(t, time.Since(began), 100*time.Millisecond)
		for i := range v.lent {
			require.NotZero(t, v.lent[i].Load(), "each voting node's link is used")
		}
	})
}

func TestAServingNodeFetchesAChunkOnceAndKeepsItsCallers(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		v := startFullVoters(t, 2)
		v.trouble.Store(new(trickle))
		var crowd sync.WaitGroup
		for range 24 {
			crowd.Go(func() { assert.NoError(t, v.read(1)) })
			time.Sleep(100 * time.Millisecond)
		}
		crowd.Wait()
		require.EqualValues(t, 1, v.lent[0].Load()+v.lent[1].Load()+v.lent[2].Load())
	})
}

func TestAServingNodeKeepsItsCallersFromVotersThatShed(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		v := startFullVoters(t, 2)
		v.trouble.Store(new(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
			wire.Handler(func(http.ResponseWriter, *http.Request) error { return wire.ErrOverloaded }).ServeHTTP(w, r)
		}))
		began := time.Now()
		time.AfterFunc(5*time.Second, func() { v.trouble.Store(nil) })
		require.NoError(t, v.read(1))
		require.GreaterOrEqual(t, time.Since(began), 5*time.Second, "it took no way round their refusal")
	})
}

func TestAServingNodeLetsItsCallersGoWhenTheVotersAreSilent(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		v := startFullVoters(t, 2)
		v.trouble.Store(new(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }))
		began := time.Now()
		require.Error(t, v.read(1))
		require.Less(t, time.Since(began), 5*time.Second)
	})
}
