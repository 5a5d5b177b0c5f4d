package fleetapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATypedNameStandsForTheGroupThatHasIt(t *testing.T) {
	groups := Groups{Lines: []Group{{Name: "Bolhão"}}, Vehicles: []Group{{Name: "Bus 12"}, {Name: "tram"}, {Name: "Tram"}}}
	for typed, want := range map[string]string{"bus  12": "Bus 12", "bolhao": "Bolhão", "tram": "tram", "Tram": "Tram", "bus 1": "bus 1"} {
		require.Equal(t, want, groups.NameFor(typed))
	}
}
