package originapi_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// failingLeaders each work on a command for 17 s and die. The next is elected 3 s later.
type failingLeaders struct {
	left    int
	elected time.Time
}

func (l *failingLeaders) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case time.Now().Before(l.elected):
	case l.left == 0:
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: r}, nil
	default:
		time.Sleep(17 * time.Second)
		l.left--
		l.elected = time.Now().Add(3 * time.Second)
	}
	return nil, io.ErrUnexpectedEOF
}

func TestALongCommandOutlastsSomeElections(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	for deaths, want := range map[int]error{1: nil, 2: nil, 100: io.ErrUnexpectedEOF} {
		synctest.Test(t, func(t *testing.T) {
			leaders := func(http.RoundTripper) http.RoundTripper { return &failingLeaders{left: deaths} }
			client := originapi.New([]string{"origin.example"}, authority.Bundle, originapi.Options{Patience: 15 * time.Second, WrapTransport: leaders})
			defer client.Close()
			answer, err := client.Do(t.Context(), originapi.Request{Method: http.MethodPost, Path: originapi.PathRevoke})
			require.ErrorIs(t, err, want, deaths)
			if err == nil {
				require.NoError(t, answer.Body.Close())
			}
		})
	}
}

func TestHandshakesThatTimeOutRenewNoPatience(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		const patience, handshake = 15 * time.Second, 10 * time.Second
		paused := func(http.RoundTripper) http.RoundTripper {
			return &http.Transport{TLSHandshakeTimeout: handshake, DialContext: func(context.Context, string, string) (net.Conn, error) {
				unread, _ := net.Pipe()
				return unread, nil
			}}
		}
		client := originapi.New([]string{"origin.example"}, authority.Bundle, originapi.Options{Patience: patience, WrapTransport: paused})
		defer client.Close()
		began := time.Now()
		answer, err := client.Do(t.Context(), originapi.Request{Method: http.MethodPost, Path: originapi.PathRevoke})
		if err == nil {
			require.NoError(t, answer.Body.Close())
		}
		require.Error(t, err)
		require.Less(t, time.Since(began), patience+handshake)
	})
}
