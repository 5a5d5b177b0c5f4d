package origin_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// thinBody gives 100 bytes a second. The sender has long been rid of them, as when they wait in a link's buffers.
type thinBody struct{ io.ReadCloser }

func (b thinBody) Read(into []byte) (int, error) {
	time.Sleep(time.Second)
	return b.ReadCloser.Read(into[:min(len(into), 100)])
}

func TestABatchThatIsStillMovingIsNotSentAgain(t *testing.T) {
	for name, thin := range map[string]string{"to a node": originapi.PathUpload, "between nodes": "/titles/put"} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.New(t, 3)
				var uploads atomic.Int64
				for i := range c.Configs {
					c.Configs[i].WrapHandler = func(next http.Handler) http.Handler {
						return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
							if r.URL.Path == originapi.PathUpload {
								uploads.Add(1)
							}
							if strings.HasSuffix(r.URL.Path, thin) {
								r.Body = thinBody{r.Body}
							}
							next.ServeHTTP(w, r)
						})
					}
				}
				c.StartAll()
				_, objects := origintest.Draft("film", 1, 1, 3000)
				began := time.Now()
				require.NoError(t, c.Operator.Upload(t.Context(), objects))
				require.Greater(t, time.Since(began), 30*time.Second)
				require.EqualValues(t, 1, uploads.Load())
			})
		})
	}
}
