package replica

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// sized is a store in which the one object that is asked for has a size, and which is slow to say so.
type sized struct {
	blob.Store
	size  int64
	delay time.Duration
}

func (s sized) Sizes(ctx context.Context, _ []title.Hash) ([]int64, error) {
	select {
	case <-time.After(s.delay):
		return []int64{s.size}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// nodes carries requests to handlers, by their addresses.
type nodes map[string]node

type node struct {
	name string
	*http.ServeMux
}

func (n nodes) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	n[r.URL.Host].ServeHTTP(finalOnly{answer}, r)
	resp := answer.Result()
	name := n[r.URL.Host].name
	resp.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: name}, SerialNumber: big.NewInt(1)}}}
	return resp, nil
}

// finalOnly drops interim answers, which a recorder would take for the final one.
type finalOnly struct{ http.ResponseWriter }

func (w finalOnly) WriteHeader(status int) {
	if status != http.StatusProcessing {
		w.ResponseWriter.WriteHeader(status)
	}
}

// shelvesOf makes a node of each store.
func shelvesOf(stores ...blob.Store) (shelves []*Shelf) {
	addresses, network := []string{"a:1", "b:1", "c:1"}, nodes{}
	for i, address := range addresses {
		group := peer.NewGroup(addresses, i+1, &http.Client{Transport: network})
		shelf := New("titles", stores[i], false, group, slog.New(slog.DiscardHandler))
		network[address] = node{group.Self.Name, http.NewServeMux()}
		shelf.Routes(network[address].ServeMux, func(next http.Handler) http.Handler { return next })
		shelves = append(shelves, shelf)
	}
	return shelves
}

func TestTheNodeWithTheSecondCopyIsAwaitedButNotForLong(t *testing.T) {
	const size = 1000
	for delay, want := range map[time.Duration]int64{time.Second: size, time.Hour: blob.Absent} {
		synctest.Test(t, func(t *testing.T) {
			shelves := shelvesOf(sized{size: size}, sized{size: blob.Absent}, sized{size: size, delay: delay})
			began := time.Now()
			sizes, err := shelves[0].Sizes(t.Context(), []title.Hash{{1}}, nil)
			require.NoError(t, err)
			require.Equal(t, []int64{want}, sizes)
			require.LessOrEqual(t, time.Since(began), 2*time.Second)
		})
	}
}

func TestOneNodeAtTwoAddressesCountsOnce(t *testing.T) {
	disk, err := blob.OpenDisk(t.TempDir(), 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	shelf := shelvesOf(disk, nil, nil)[0]
	network := shelf.group.HTTP.Transport.(nodes)
	network["b:1"] = node{"origin2", http.NewServeMux()}
	network["c:1"] = network["a:1"]
	object := title.NewObject([]byte("a chunk"))
	require.NoError(t, disk.Put(t.Context(), []title.Object{object}))
	require.ErrorContains(t, shelf.Put(t.Context(), []title.Object{object}, func() {}), "leads to origin1")
	_, err = shelf.Sizes(t.Context(), []title.Hash{object.Hash}, nil)
	require.ErrorContains(t, err, "leads to origin1")
}
