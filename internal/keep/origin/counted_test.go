package origin_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/history"
)

// commitAround has node 0 commit a title that all nodes have stored. The commit stops where arrange has it
// call hold, and meanwhile each of the other nodes in turn loses its copies, and is healed.
func commitAround(t *testing.T, arrange func(c *origintest.Cluster, hold func()), lose func(c *origintest.Cluster, node int)) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) { commitAroundIn(t, etcd.New(t, 3), arrange, lose) })
}

func commitAroundIn(t *testing.T, c *origintest.Cluster, arrange func(c *origintest.Cluster, hold func()), lose func(c *origintest.Cluster, node int)) {
	var armed atomic.Bool
	reached, released := make(chan struct{}), make(chan struct{})
	reach, release := sync.OnceFunc(func() { close(reached) }), sync.OnceFunc(func() { close(released) })
	defer release()
	arrange(c, func() {
		if armed.Load() {
			reach()
			<-released
		}
	})
	c.StartAll()
	draft, objects := origintest.Draft("film", 1, 8, 5000)
	operator := c.Client(c.Credential(trust.RoleOperator, "publisher"), 0)
	require.NoError(t, operator.Upload(t.Context(), objects))
	for node := range 3 {
		c.Await(func() error {
			files, err := filepath.Glob(packs(c, node))
			if len(files) == 0 {
				return errors.Join(errors.New("not stored yet"), err)
			}
			return nil
		})
	}
	armed.Store(true)
	committed := make(chan error, 1)
	go func() {
		_, err := operator.Commit(t.Context(), draft, 1)
		committed <- err
	}()
	<-reached
	for _, node := range []int{1, 2} {
		lose(c, node)
		c.AwaitHealed()
	}
	release()
	require.Error(t, <-committed, "a title on one disk is acknowledged")
	entry, err := c.Operator.Title(t.Context(), "film")
	require.NoError(t, err)
	require.EqualValues(t, originapi.Unknown, entry.State)
	_, err = c.Operator.Commit(t.Context(), draft, 1)
	require.Equal(t, http.StatusFailedDependency, wire.Status(err))
	c.Publish(draft, objects)
}

func TestACommitDoesNotRestOnDisksThatWereReplacedSinceItsCount(t *testing.T) {
	beforeTheWrite := func(c *origintest.Cluster, hold func()) {
		c.Configs[0].History = func(event history.Event) {
			if event.Kind == history.Attempted {
				hold()
			}
		}
	}
	commitAround(t, beforeTheWrite, func(c *origintest.Cluster, node int) {
		c.Stop(node)
		wipe(t, c, node)
		c.StartAll()
	})
}

func TestACommitDoesNotRestOnPacksThatWereLostSinceItsCount(t *testing.T) {
	atTheManifest := func(c *origintest.Cluster, hold func()) {
		for node := range c.Configs {
			c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if strings.HasSuffix(r.URL.Path, "/titles/put") {
						hold()
					}
					next.ServeHTTP(w, r)
				})
			}
		}
	}
	commitAround(t, atTheManifest, func(c *origintest.Cluster, node int) {
		files, err := filepath.Glob(packs(c, node))
		require.NoError(t, err)
		require.Len(t, files, 1)
		require.NoError(t, os.Remove(files[0]))
	})
}
