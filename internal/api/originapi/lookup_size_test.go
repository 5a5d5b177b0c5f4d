package originapi_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/device"
)

func TestTheLargestLookupFitsItsLimit(t *testing.T) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	settings := device.Settings{Stamp: device.Stamp{Era: math.MaxUint32, At: math.MaxInt64}, Values: device.Values{}}
	for _, definition := range device.Definitions {
		if definition.OfTablets {
			settings.Values[definition.Name] = strings.Repeat("0", 32)
		}
	}
	settings.Groups = map[string]device.Values{strings.Repeat("g", device.GroupBytes): nil}
	signed, err := originapi.Lookup{
		Name: strings.Repeat("a", 255), Nonce: strings.Repeat("n", originapi.MaxNonceBytes), State: originapi.Live,
		Version: math.MaxUint64, At: math.MaxInt64, Era: math.MaxUint32, Holder: originapi.PassHolder{1},
		Tracks:   slices.Repeat([]chunk.TrackID{math.MaxInt64}, originapi.MaxPassTracks),
		Settings: new(fleetapi.SignSettings(authority, settings)),
	}.Sign(authority)
	require.NoError(t, err)
	require.LessOrEqual(t, len(originapi.Pass(signed).WithSalt(make([]byte, len(originapi.PassHolder{})))), originapi.MaxLookupBytes)
}
