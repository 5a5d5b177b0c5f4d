package ap

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

func TestARefusalOfTheAccessPointIsNotPassedOnAsOneOfTheTablet(t *testing.T) {
	t.Parallel()
	for theirs, ours := range map[int]int{
		http.StatusUnauthorized: http.StatusServiceUnavailable, http.StatusForbidden: http.StatusServiceUnavailable, http.StatusNotFound: http.StatusNotFound,
	} {
		require.Equal(t, ours, wire.Status(passedOn(wire.Errorf(theirs, "no"))))
	}
}
