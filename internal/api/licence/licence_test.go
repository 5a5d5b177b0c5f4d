package licence

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

func TestARequestGoesOnlyToTheNamedURL(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another server was asked") }))
	defer other.Close()
	t.Setenv("HTTP_PROXY", other.URL)
	named := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "/widevine?account=secret", r.RequestURI)
		assert.Equal(t, "token", r.Header.Get("X-AxDRM-Message"))
		assert.Empty(t, r.Header.Get("X-Forwarded-Host")+r.Header.Get("Cookie"))
		body, _ := io.ReadAll(r.Body)
		switch string(body) {
		case "moved":
			http.Redirect(w, r, other.URL, http.StatusTemporaryRedirect)
		case "large":
			_, _ = w.Write(make([]byte, MaxBodyBytes+1))
		default:
			http.Error(w, "not entitled", http.StatusForbidden)
		}
	}))
	server, err := NewServer(named.URL+"/widevine?account=secret", nil)
	require.NoError(t, err)
	elsewhere := []string{strings.TrimPrefix(other.URL, "http://")}
	ask := func(body string) (Answer, error) {
		header := http.Header{"X-Axdrm-Message": {"token"}, "Host": elsewhere, "X-Forwarded-Host": elsewhere, "Cookie": {"a=b"}}
		return server.Ask(t.Context(), Request{header, []byte(body)})
	}

	answer, err := ask("challenge")
	require.NoError(t, err)
	require.Equal(t, Answer{http.StatusForbidden, []byte("not entitled\n")}, answer)
	_, err = ask("moved")
	require.ErrorContains(t, err, "307")
	_, err = ask("large")
	require.ErrorContains(t, err, "too large")
	named.Close()
	_, err = ask("challenge")
	require.ErrorContains(t, err, "can't be reached")
	require.NotContains(t, err.Error(), "secret")
}

func TestAServerNeedsAWholeURL(t *testing.T) {
	for _, address := range []string{"drm.example", "drm.example:443/a", "https://", "ftp://drm.example", "/licence"} {
		_, err := NewServer(address, nil)
		require.ErrorContains(t, err, "whole URL", address)
	}
}

func TestAServerThatNeverShakesHandsIsHungUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		server, err := NewServer("https://drm.example", func(context.Context, string, string) (net.Conn, error) { return near, nil })
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = server.Ask(ctx, Request{})
		require.Error(t, err)
		require.NoError(t, far.SetReadDeadline(time.Now().Add(Wait)))
		_, err = io.Copy(io.Discard, far)
		require.NoError(t, err)
	})
}

func TestAHeaderInLatin1CrossesTheRadio(t *testing.T) {
	sent := Request{http.Header{"Customdata": {"Jos\xe9"}}, []byte("challenge")}
	encoded, err := wire.CBOR.Marshal(sent)
	require.NoError(t, err)
	var got Request
	require.NoError(t, wire.CBOR.Unmarshal(encoded, &got))
	require.Equal(t, sent, got)
}

func TestAViewersCustomDataIsPassedOn(t *testing.T) {
	for _, name := range []string{"x-dt-custom-data", "dt-custom-data", "http-header-CustomData"} {
		sent := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/licence", nil)
		sent.Header.Set(name, "viewer")
		request, err := Read(sent)
		require.NoError(t, err)
		require.Equal(t, "viewer", request.Header.Get(name))
	}
}
