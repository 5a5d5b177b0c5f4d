package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/scenario"
)

func TestTheOriginAnswersGuidesAtTheRateOfTheNodesThatAreUp(t *testing.T) {
	city := &scenario.City{}
	w := &world{city: city, shared: newSharedLinks(city, &scenario.Live{}), end: 1}
	k := &worker{world: w, used: newLinkUse(city)}
	w.workers = []*worker{k}
	// answered gives the answers in the last of ten seconds.
	answered := func(asked int) (count int) {
		for second := range 10 {
			count = 0
			for i := range asked {
				if !new(station).losesGuide(k, float64(second), &guide.Ask{Seed: uint64(i)}) {
					count++
				}
			}
			w.shared.reshare(w)
		}
		return count
	}
	require.Equal(t, guideRate/2, answered(guideRate/2))
	require.InEpsilon(t, guideRate, answered(2*guideRate), 0.05)
	w.shared.originDown[0] = true
	require.InEpsilon(t, guideRate*2/3, answered(2*guideRate), 0.05)
}
