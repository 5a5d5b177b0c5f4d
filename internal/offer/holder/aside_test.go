package holder_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

// fillWithout does the fills that are due at one moment while the origin lacks some tracks, and lists those that it was asked for in vain.
func (r *rig) fillWithout(now float64, lacked map[chunk.TrackID]bool) (inVain []chunk.TrackID) {
	for f, ok := r.NextFill(now); ok; f, ok = r.NextFill(now) {
		require.NotEqual(r.t, duty.Origin, f.From, "no feed has refused")
		if lacked[f.ID.Track] {
			r.Unknown(now, f)
			inVain = append(inVain, f.ID.Track)
		} else {
			r.Stored(f)
		}
	}
	return inVain
}

func TestATrackThatTheOriginLacksHoldsUpNoOther(t *testing.T) {
	r, lacked := newRig(t, 1e6), map[chunk.TrackID]bool{2: true}
	r.take(order(1, 1, lanes(0, 1), nil, nil))
	require.Len(t, r.fillWithout(0, lacked), 1)
	require.Equal(t, 4, r.offers())
	require.True(t, r.Report(0).Denied)

	r.take(order(2, 2, lanes(0, 1, 2, 3), nil, nil))
	require.Empty(t, r.fillWithout(0.5, lacked), "an order does not bring it to the front again")
	require.Equal(t, 8, r.offers())

	require.Len(t, r.fillWithout(1, lacked), 1)
	require.True(t, r.Report(0).Denied)
}

func TestTracksThatTheOriginLacksAreTriedInTurn(t *testing.T) {
	r, lacked := newRig(t, 1e6), map[chunk.TrackID]bool{1: true, 2: true}
	r.take(order(1, 1, lanes(0, 1, 2, 3), nil, nil))
	require.Equal(t, []chunk.TrackID{2, 1}, r.fillWithout(0, lacked))
	require.Equal(t, []chunk.TrackID{2}, r.fillWithout(1, lacked))

	delete(lacked, 1)
	require.Equal(t, []chunk.TrackID{2}, r.fillWithout(2, lacked), "one that is back has the others tried")
	require.Equal(t, 8, r.offers())
	require.Empty(t, r.fillWithout(3, nil))
	require.Equal(t, 16, r.offers())
}

func TestTracksThatComeBackTogetherAreFilledTogether(t *testing.T) {
	r := newRig(t, 1e6)
	r.take(order(1, 1, lanes(0, 1, 2, 3), nil, nil))
	require.Len(t, r.fillWithout(0, map[chunk.TrackID]bool{1: true, 2: true}), 2)
	require.Empty(t, r.fillWithout(1, nil))
	require.Equal(t, 16, r.offers())
}
