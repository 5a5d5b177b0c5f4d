package rollout_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

func TestAnOrderHasFeedsOnlyWhereThereIsSomethingToFill(t *testing.T) {
	layout := func(entries ...placement.Entry) *rollout.Layout {
		table, err := placement.NewTable([][]placement.Band{{{Lanes: 3}}}, entries)
		require.NoError(t, err)
		share := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1), placement.NewCut(1, 1), placement.NewCut(2, 1)}, nil)
		return rollout.NewLayout(placement.New(table, slices.Repeat([]*placement.Share{share}, 9)), placement.Digest{})
	}
	film := placement.Entry{Track: 1, Spans: []placement.Span{{End: 30, Level: 1}}}
	clip := placement.Entry{Track: 2, Spans: []placement.Span{{End: 1, Level: 1}}}
	s := &rollout.Snapshot{State: &rollout.State{Active: &rollout.Entry{}, Pending: &rollout.Entry{}}, Active: layout(film), Pending: layout(film, clip)}
	fed := func(has duty.Report) (part duty.Part, lanes []int32) {
		part = new(rollout.Patcher).Order(s, 8, &has, func(l *rollout.Layout, ap int32, share *placement.Share, lane int32) duty.Feeds {
			lanes = append(lanes, lane)
			return l.Feeds(ap, share, lane)
		}).Pending
		return part, lanes
	}
	active := s.Active.Share(8).Digest()
	whole, lanes := fed(duty.Report{Active: active})
	require.Nil(t, whole.Patch, "the last release takes none")
	require.Len(t, lanes, 3)

	lane, _ := s.Pending.Table.Locate(chunk.ID{Track: clip.Track})
	_, lanes = fed(duty.Report{Active: active, TakesPatches: true})
	require.Equal(t, []int32{lane}, lanes)

	refilling, _ := fed(duty.Report{Active: active, ActiveMissing: 1, TakesPatches: true})
	feeds, err := refilling.Patch.AllFeeds(s.Pending.Share(8).Reach(), nil, nil)
	require.NoError(t, err)
	require.Equal(t, whole.Feeds, feeds)
	require.Equal(t, whole.Share, refilling.Patch.Share)
}

func TestAPressedSiteIsToldSoOnlyWhileStepsAreToCome(t *testing.T) {
	pressed := func(ap int32, rise uint8) bool {
		film := placement.Entry{Track: 1, Spans: []placement.Span{{End: 30, Level: 1}}, Batch: rise}
		table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{film})
		require.NoError(t, err)
		active := rollout.NewLayout(placement.New(table, []*placement.Share{table.Empty(), table.Empty()}), placement.Digest{})
		s := &rollout.Snapshot{State: &rollout.State{Active: &rollout.Entry{Pressed: []int32{1}}}, Active: active}
		return new(rollout.Patcher).Order(s, ap, &duty.Report{}, (*rollout.Layout).Feeds).Pressed
	}
	require.True(t, pressed(1, 5))
	require.False(t, pressed(0, 5))
	require.False(t, pressed(1, 0))
}
