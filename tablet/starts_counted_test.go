package tablet

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
)

func TestEachViewCountsOneStartThoughItLeavesMemory(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const seats, early = 30, 20
		w := newWorld(t)
		w.film(4, 4)
		b := w.box()
		var phones []*phone
		var playlists []string
		for n := range seats {
			p := b.phone("127.0.0.1")
			p.prefix = fmt.Sprintf("/seats/passenger-number-%08d", n)
			phones, playlists = append(phones, p), append(playlists, p.begin("film", ""))
		}
		play := func(seats, index int) {
			for n, p := range phones[:seats] {
				require.Less(t, p.takeChunk(playlists[n], index), http.StatusMultipleChoices)
			}
		}
		for index := range 2 {
			time.Sleep(5 * time.Minute)
			play(early, index)
			require.EqualValues(t, early, b.reporter.Totals()[experience.Starts])
		}
		b.restart()
		play(seats, 2)
		require.EqualValues(t, seats-early, b.reporter.Totals()[experience.Starts])
	})
}
