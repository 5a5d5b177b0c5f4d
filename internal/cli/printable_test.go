package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

func TestADistrictCannotSteerTheTerminal(t *testing.T) {
	var out strings.Builder
	require.NoError(t, printAPs(&out, []fleetapi.AP{{Site: fleetapi.Site{Name: "north", District: "a\x1b[2J\nb"}}}))
	require.Contains(t, out.String(), `"a\x1b[2J\nb"`)
}
