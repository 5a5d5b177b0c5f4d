package member

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADatabaseIsReadToItsEndBeforeItIsRefused(t *testing.T) {
	t.Parallel()
	mux := http.NewServeMux()
	new(Member).Routes(mux, func(next http.Handler) http.Handler { return next })
	database, answer := strings.NewReader("a database"), httptest.NewRecorder()
	mux.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, pathSnapshot, database))
	require.Equal(t, http.StatusServiceUnavailable, answer.Code)
	require.Zero(t, database.Len())
}
