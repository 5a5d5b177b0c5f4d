package replica

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

func TestOnlyABatchThatHasComeWholeIsRefusedForGood(t *testing.T) {
	statusOf := func(rest io.Reader) int {
		r := httptest.NewRequest(http.MethodPost, "/", io.MultiReader(strings.NewReader("no"), rest))
		r.ContentLength = int64(len("no batch"))
		_, err := NewIntake().Read(httptest.NewRecorder(), r)
		return wire.Status(err)
	}
	require.Equal(t, http.StatusBadRequest, statusOf(strings.NewReader(" batch")))
	for _, cause := range []error{syscall.ETIMEDOUT, io.EOF, wire.ErrOverloaded} {
		require.Equal(t, http.StatusServiceUnavailable, statusOf(iotest.ErrReader(cause)), cause)
	}
}
