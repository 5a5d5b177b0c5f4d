package origin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

func TestAClientsReadGoesRoundADiskThatHangs(t *testing.T) {
	t.Parallel()
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	credential, err := authority.Issue(trust.RoleOrigin, peer.Name(2))
	require.NoError(t, err)
	disk, err := blob.OpenDisk(t.TempDir(), 0)
	require.NoError(t, err)
	object := title.NewObject([]byte("a placement"))
	require.NoError(t, disk.Put(t.Context(), []title.Object{object}))
	mux := http.NewServeMux()
	second := httptest.NewUnstartedServer(mux)
	second.TLS = credential.ServerTLS()
	second.StartTLS()
	defer second.Close()
	shelfOf := func(number int, store blob.Store) *replica.Shelf {
		client := &http.Client{Transport: wire.NewTransport(credential.OriginTLS(), wire.DialProbing)}
		group := peer.NewGroup([]string{"127.0.0.1:0", second.Listener.Addr().String()}, number, client)
		return replica.New("blobs", store, false, group, slog.New(slog.DiscardHandler))
	}
	shelfOf(2, disk).Routes(mux, func(next http.Handler) http.Handler { return next })

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	gates := newGates(&Config{Authority: authority}, func(string) {})
	hung := shelfOf(1, hungDisk{back: ctx.Done()})
	for range 2 { // The first crowd leaves every turn with the disk.
		var crowd sync.WaitGroup
		for range runtime.GOMAXPROCS(0) * diskReadsPerCore {
			crowd.Go(func() {
				data, err := blob.ReadAll(gates.read(ctx, hung, object.Hash))
				assert.NoError(t, err)
				assert.Equal(t, object.Data, data)
			})
		}
		crowd.Wait()
	}
}
