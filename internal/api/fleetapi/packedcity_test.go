package fleetapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/scenario"
)

func TestACityArrivesWholeAndItsContactsTakeTwentyBytesEach(t *testing.T) {
	contacts := make([]scenario.Contact, 1000)
	for i := range contacts {
		contacts[i] = scenario.Contact{AP: int32(i), Enter: float32(i) + 0.1, Leave: float32(i) + 0.7, Fade: 0.2, CellularFade: 0.3}
	}
	city := &scenario.City{Districts: []string{"port"}, History: scenario.Period{
		Vehicles: []scenario.Vehicle{{Contacts: contacts}}, Views: []scenario.View{{Title: 1, First: 2, Chunks: 3}},
	}}
	compact, err := packCity(city)
	require.NoError(t, err)
	plain, err := Pack(city)
	require.NoError(t, err)
	for _, packed := range [][]byte{compact, plain} {
		arrived, err := UnpackCity(packed)
		require.NoError(t, err)
		require.Equal(t, city, arrived)
	}
	encoded, err := wire.CBOR.Marshal(sentVehicle(contacts))
	require.NoError(t, err)
	require.InDelta(t, 20*len(contacts), len(encoded), 8)
}
