package origin_test

import (
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// The third node gets its copies of an upload only after it has carried out the title's purge.
func TestAPurgeDeletesCopiesThatWereStillOnTheirWay(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	arrive := make(chan struct{})
	release := sync.OnceFunc(func() { close(arrive) })
	defer release()
	stored := make(chan struct{}, 8)
	c.Configs[2].WrapHandler = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/peer/v1/titles/put" {
				<-arrive
				defer func() { stored <- struct{}{} }()
			}
			next.ServeHTTP(w, r)
		})
	}
	third, err := blob.OpenDisk(filepath.Join(c.Configs[2].Dir, "titles"), 0)
	require.NoError(t, err)
	unnamed := title.NewObject([]byte("the third node's sweep deletes this"))
	require.NoError(t, third.Put(t.Context(), []title.Object{unnamed}))
	c.StartAll()
	operator := c.Client(c.Credential(trust.RoleOperator, "second"), 0)
	draft, objects := origintest.Draft("film", 1, 4, 5000)
	require.NoError(t, operator.Upload(t.Context(), objects))
	_, err = operator.Commit(t.Context(), draft, 1)
	require.NoError(t, err)
	_, err = operator.Withdraw(t.Context(), "film")
	require.NoError(t, err)
	_, err = operator.Purge(t.Context(), "film")
	require.NoError(t, err)
	awaitGone(t.Context(), c, unnamed)

	release()
	<-stored // the chunks, and the manifest
	<-stored
	awaitGone(t.Context(), c, objects[0])
}
