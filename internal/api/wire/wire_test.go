package wire

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestErrorsKeepTheirCause(t *testing.T) {
	server := httptest.NewServer(Endpoint(JSON, 20, func(_ *http.Request, word string) (string, error) {
		if word == "store" {
			return "", fmt.Errorf("write x: %w", syscall.ENOSPC)
		}
		return word + "!", nil
	}))
	defer server.Close()
	call := func(body io.Reader) (answer string, err error) {
		resp, err := server.Client().Post(server.URL, TypeJSON, body)
		require.NoError(t, err)
		err = JSON.Decode(resp, 100, &answer)
		return answer, err
	}
	answer, err := call(strings.NewReader(`"hello"`))
	require.NoError(t, err)
	require.Equal(t, "hello!", answer)

	_, err = call(strings.NewReader(`"store"`))
	require.True(t, DiskFull(err))
	require.ErrorContains(t, err, "no space left")
	_, err = call(strings.NewReader(`{`))
	require.Equal(t, http.StatusBadRequest, Status(err))
	long := strconv.Quote(strings.Repeat("x", 19))
	for _, body := range []io.Reader{strings.NewReader(long), io.MultiReader(strings.NewReader(long))} { // with a length, and without
		_, err = call(body)
		require.Equal(t, http.StatusRequestEntityTooLarge, Status(err))
	}
}

func TestLimiterForgetsOnlyIdleClients(t *testing.T) {
	limiter := NewLimiter(1e-9, 1)
	require.True(t, limiter.Allow("busy"))
	require.True(t, limiter.Allow("idle"))
	for i := range 2 * clientsPerGeneration {
		if limiter.Allow(strconv.Itoa(i)); i%1000 == 0 {
			require.False(t, limiter.Allow("busy"))
		}
	}
	require.True(t, limiter.Allow("idle"))
	require.LessOrEqual(t, len(limiter.recent)+len(limiter.older), 2*clientsPerGeneration)
}

func TestARequestThatBreaksOffIsNotCalledMalformed(t *testing.T) {
	for name, handler := range map[string]Handler{
		"with a body": Endpoint(JSON, 20, func(_ *http.Request, word string) (string, error) { return word, nil }),
		"with none":   NoBody(nil),
	} {
		for _, cause := range []error{syscall.ETIMEDOUT, io.ErrUnexpectedEOF, ErrOverloaded} {
			err := handler(nil, httptest.NewRequest(http.MethodPost, "/", iotest.ErrReader(cause)))
			require.Equal(t, http.StatusServiceUnavailable, Status(err), "%s: %v", name, cause)
			require.Equal(t, Overloaded(cause), Overloaded(err))
		}
	}
}
