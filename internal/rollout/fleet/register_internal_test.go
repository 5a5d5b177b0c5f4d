package fleet

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/device"
)

func TestContactsWithinTenMinutesNeedNoWrite(t *testing.T) {
	var r register
	at, seat := time.Unix(1800, 0), sightingOfTablet(device.Contact{Name: "seat"})
	needsWrite := func(after time.Duration) bool {
		r.hear(at.Add(after), []sighting{seat})
		_, _, found := r.takeUnsaved()
		return found
	}
	require.True(t, needsWrite(0))
	require.False(t, needsWrite(9*time.Minute))
	require.True(t, needsWrite(11*time.Minute))
	seat.Version = "v2"
	require.True(t, needsWrite(12*time.Minute))
}

func TestAFullPageOfTheLongestNamesFitsAValueOfEtcd(t *testing.T) {
	text := func(bytes int) (s string) {
		for len(s) < bytes {
			s += rand.Text()
		}
		return s[:bytes]
	}
	var r register
	for i := range 2 * mostOnPage {
		contact := device.Contact{Name: "depot", Serial: text(500), CheckIn: device.CheckIn{Version: text(500), Vehicle: fmt.Sprint(i, text(500))}}
		r.hear(time.Now(), []sighting{sightingOfTablet(contact)})
	}
	_, rows, _ := r.takeUnsaved()
	require.Len(t, rows, mostOnPage)
	for i := range rows {
		rows[i].Sighting.Name = text(128)
	}
	packed, err := fleetapi.Pack(rows)
	require.NoError(t, err)
	require.Less(t, len(packed)*8/5, 1_500_000, "these letters have five bits each")
}
