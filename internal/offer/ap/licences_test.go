package ap

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestALicenceComesWithoutTheOriginAndAtEachTabletsOwnRate(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		echo := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if string(body) == "slow" {
				time.Sleep(6 * time.Second)
			}
			_, _ = w.Write(body)
		}))
		require.NoError(t, echo.Listener.Close())
		echo.Listener = o.network.listen(t)
		echo.Start()
		defer echo.Close()
		server, err := licence.NewServer(echo.URL, o.network.dial)
		require.NoError(t, err)
		s := o.site(0, func(c *Config) { c.LicenceServer = server })
		greedy, other, elsewhere := s.visit(7, nil), s.visit(8, nil), o.site(1).visit(9, nil)
		o.silent.Store(true)

		eventually(t, func() bool {
			_, err := greedy.AskLicence(t.Context(), licence.Request{})
			return wire.Status(err) == http.StatusTooManyRequests
		})
		largest := licence.Request{Body: make([]byte, licence.MaxBodyBytes)}
		answer, err := other.AskLicence(t.Context(), largest)
		require.NoError(t, err)
		require.Equal(t, licence.Answer{Status: http.StatusOK, Body: largest.Body}, answer)

		answer, err = other.AskLicence(t.Context(), licence.Request{Body: []byte("slow")})
		require.NoError(t, err)
		require.Equal(t, "slow", string(answer.Body))

		_, err = elsewhere.AskLicence(t.Context(), licence.Request{})
		require.ErrorContains(t, err, "--licence-server")
	})
}
