package multiplex

import (
	"io"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestALongAnswerThatIsNotReadHoldsUpOnlyItsHandler(t *testing.T) {
	for _, size := range []int{mostUnread, mostUnread + 1, 2*mostUnread + 1} {
		for _, length := range []string{"", strconv.Itoa(size)} {
			synctest.Test(t, func(t *testing.T) {
				p := newPair(t, func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/echo" {
						echo(w, r)
						return
					}
					w.Header().Set("Content-Length", length)
					_, _ = w.Write(make([]byte, size))
				})
				unread, err := p.ask(t.Context(), "/", nil)
				require.NoError(t, err)
				defer unread.Body.Close()
				synctest.Wait()
				_, got, err := p.read("/echo", []byte("hello"))
				require.NoError(t, err)
				require.Equal(t, "hello", string(got))
				read, err := io.Copy(io.Discard, unread.Body)
				require.NoError(t, err)
				require.EqualValues(t, size, read)
			})
		}
	}
}
