package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestASiteOfTheLastReleaseIsKnownByItsReport(t *testing.T) {
	t.Parallel()
	for _, hasMark := range []bool{false, true} {
		frame, err := wire.CBOR.Marshal(map[int]any{1: map[int]bool{70: hasMark}, 26: "v0"})
		require.NoError(t, err)
		require.Equal(t, !hasMark, new(oldSites).note(0, &fleetapi.Beat{Version: "v0"}, frame))
	}
}
