package ap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/viewing"
)

func TestOnlyAClaimOfCellularGoesWithItsTabletsName(t *testing.T) {
	t.Parallel()
	bus := trust.Identity{Role: trust.RoleTablet, Name: "bus"}
	claim := func(entries ...viewing.Entry) *viewing.Claim {
		return &viewing.Claim{Tablet: "made up", Statements: []viewing.Statement{{Entries: entries}}}
	}
	bytes, film := viewing.Entry{Bytes: 1}, viewing.Entry{Title: "film", Seconds: 4}
	require.Equal(t, "bus", nameFor(claim(bytes), bus))
	require.Empty(t, nameFor(claim(bytes), trust.Identity{}))
	require.Empty(t, nameFor(claim(film), bus))
	require.Empty(t, nameFor(claim(bytes, film), bus))
	require.Empty(t, nameFor(&viewing.Claim{}, bus), "the end of a meter would tie its earlier titles to the name")
}
