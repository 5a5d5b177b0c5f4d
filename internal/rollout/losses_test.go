package rollout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

var lostChunk = chunk.ID{Track: 9, Index: 2}

func TestAnOrderTellsTheOriginsLossesOnce(t *testing.T) {
	const era = 3
	some, unknown := duty.NewLosses([]chunk.ID{lostChunk}, nil), duty.Losses{Unknown: true}
	for name, c := range map[string]struct {
		origin, told duty.Losses
		siteEra      uint32
		want         *duty.Losses
	}{
		"nothing is lost":          {siteEra: era},
		"a loss is found":          {origin: some, siteEra: era, want: &some},
		"it has been told":         {origin: some, told: some, siteEra: era},
		"the loss is mended":       {told: some, siteEra: era, want: &duty.Losses{}},
		"a node has restarted":     {origin: unknown, told: some, siteEra: era},
		"a restore is not checked": {origin: unknown, siteEra: era - 1, want: &unknown},
		"it then has lost nothing": {told: unknown, siteEra: era, want: &duty.Losses{}},
	} {
		s, report := prepared(t, 1)
		s.State.Seq.Era, report.Seq.Era = era, c.siteEra
		report.Losses = c.told.Digest()
		d := newDesk(s)
		d.SetLosses(era, c.origin)
		d.Report(100, 0, report)
		order, isDue := d.Order(0)
		require.Equal(t, c.want != nil, isDue, name)
		require.Equal(t, c.want, order.Losses, name)
	}
}

func TestARestoreDoesNotWaitForDisksThatKeepLostChunks(t *testing.T) {
	s, report := prepared(t, 2)
	s.State.Pending.Searched, s.State.Pending.GivenUp.Rounds = true, 1
	s.Pending.Unconfirmed[1] = true
	l, d := newLeader(s), newDesk(s)
	report.Serving = placement.Number{Serial: 9}
	d.Report(100, 0, report)
	exchange(100, d, l)
	require.NotNil(t, l.Step(100).Commit)
	l.Committed(100)

	d.Report(101, 1, report)
	report.Kept = []chunk.ID{{Track: 1}, lostChunk}
	d.Report(101, 1, report)
	exchange(101, d, l)
	l.Step(101)
	require.Equal(t, []int32{1}, l.Keeping(lostChunk), "one that returns later is asked")
}
