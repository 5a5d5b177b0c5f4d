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
	r := register{longSilence: time.Hour}
	at, seat := time.Unix(1800, 0), sightingOfTablet(device.Contact{Name: "seat"})
	needsWrite := func(after time.Duration) bool {
		r.hear(at.Add(after), []datedSighting{{sighting: seat}})
		_, _, found := r.takeUnsaved(pageInTurn)
		return found
	}
	require.True(t, needsWrite(0))
	require.False(t, needsWrite(9*time.Minute))
	require.True(t, needsWrite(11*time.Minute))
	seat.Version = "v2"
	require.True(t, needsWrite(12*time.Minute))
}

func TestAnEarlierReleasesSiteTakesNoTabletOutOfItsGroup(t *testing.T) {
	var r register
	groupAfter := func(c device.CheckIn) string {
		r.hear(time.Unix(1800, 0), []datedSighting{{sighting: sightingOfTablet(device.Contact{Name: "bus", CheckIn: c})}})
		return r.sift(func(*lastSeen, int64) bool { return true })[0].Sighting.Group
	}
	inGroup := device.CheckIn{Version: "v6", Group: "school"}
	require.Equal(t, "school", groupAfter(inGroup))
	require.Equal(t, "school", groupAfter(device.CheckIn{Version: "v6"}))
	require.Empty(t, groupAfter(device.CheckIn{Version: "v6", NoGroup: true}), "it has left")
	require.Equal(t, "school", groupAfter(inGroup))
	require.Empty(t, groupAfter(device.CheckIn{Version: "v5"}), "it has gone back to a release without groups")
}

func TestAFullPageOfTheLongestNamesFitsAValueOfEtcd(t *testing.T) {
	text := func(bytes int) (s string) {
		for len(s) < bytes {
			s += rand.Text()
		}
		return s[:bytes]
	}
	var r register
	for i := range 2 * rowsOnPage {
		contact := device.Contact{Name: "depot", Serial: text(500), CheckIn: device.CheckIn{Version: text(500), Vehicle: fmt.Sprint(i, text(500))}}
		r.hear(time.Now(), []datedSighting{{sighting: sightingOfTablet(contact)}})
	}
	_, rows, _ := r.takeUnsaved(pageInTurn)
	require.Len(t, rows, rowsOnPage)
	for i := range rows {
		rows[i].Sighting.Name = text(128)
	}
	packed, err := fleetapi.Pack(rows)
	require.NoError(t, err)
	require.Less(t, len(packed)*8/5, 1_500_000, "these letters have five bits each")
}

func TestAllVehiclesOfOneCredentialAreListedByTheNextLeaderToo(t *testing.T) {
	const vehicles = 60_000
	seat := func(i int) sighting {
		return sightingOfTablet(device.Contact{Name: "fleet", CheckIn: device.CheckIn{Vehicle: fmt.Sprint(i)}})
	}
	var first, next register
	for i := range vehicles {
		first.hear(time.Unix(1800, 0), []datedSighting{{sighting: seat(i)}})
	}
	saved := map[int][]lastSeen{}
	for range vehicles / rowsOnPage {
		number, rows, _ := first.takeUnsaved(pagePressing)
		saved[number] = rows
	}
	next.hear(time.Unix(1900, 0), []datedSighting{{sighting: seat(0)}, {sighting: seat(-1)}})
	next.recall(saved, []lastSeen{{seat(1), 1700}, {seat(2), 1850}, {seat(-2), 1700}})
	byContact := map[int64]int{}
	for _, row := range next.sift(func(*lastSeen, int64) bool { return true }) {
		byContact[row.At]++
	}
	require.Equal(t, map[int64]int{1700: 1, 1800: vehicles - 2, 1850: 1, 1900: 2}, byContact)
}

func TestPressingSavesTakeNoPagesTurn(t *testing.T) {
	const pages = 3
	var r register
	var saved []int
	for range pages {
		r.page(pages - 1).changed(pagePressing)
		r.takeUnsaved(pagePressing)
		for number := range pages {
			r.page(number).changed(pageInTurn)
		}
		number, _, _ := r.takeUnsaved(pageInTurn)
		saved = append(saved, number)
	}
	require.ElementsMatch(t, []int{0, 1, 2}, saved)
}
