package rollout_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/rollout"
)

var lostChunk = duty.Loss{ID: chunk.ID{Track: 9, Index: 2}, Mark: 77}

func TestAnOrderBringsTheListOfLossesOnce(t *testing.T) {
	const era = 3
	some, unknown := duty.NewLosses([]duty.Loss{lostChunk}, nil), duty.Losses{Unknown: true}
	list := some.List().ID
	for name, c := range map[string]struct {
		origin duty.Losses
		has    duty.Inventory
		isDue  bool
	}{
		"nothing is lost":          {has: duty.Inventory{Era: era}},
		"a loss is found":          {some, duty.Inventory{Era: era}, true},
		"it has been compared":     {some, duty.Inventory{Era: era, List: list, Compared: 1}, false},
		"it has filled more since": {some, duty.Inventory{Era: era, List: list}, true},
		"the loss is mended":       {has: duty.Inventory{Era: era, List: list, Compared: 1}, isDue: true},
		"a node has restarted":     {unknown, duty.Inventory{Era: era, List: list, Compared: 1}, false},
		"the site has restarted":   {has: duty.Inventory{Era: era, List: duty.LossesUnknown}, isDue: true},
		"a restore is not checked": {unknown, duty.Inventory{Era: era - 1}, true},
		"a restore has lost none":  {has: duty.Inventory{Era: era - 1}, isDue: true},
		"it knows a later era":     {some, duty.Inventory{Era: era + 1, List: duty.LossesUnknown}, false},
	} {
		s, report := prepared(t, 1)
		report.Inventory = c.has
		d := newDesk(s)
		d.SetLosses(rollout.Losses{}.Updated(100, era, c.origin))
		d.Report(100, 0, report)
		order, isDue := d.Order(0)
		require.Equal(t, c.isDue, isDue, name)
		if isDue {
			want := c.origin.List()
			require.Equal(t, duty.LostPage{Era: era, List: want.ID, Length: len(want.Marks), Marks: want.Marks}, order.Lost, name)
			require.Nil(t, order.Losses, name)
		}
	}
}

func TestASiteOfTheLastReleaseIsToldTheLossesByTheirIDs(t *testing.T) {
	const era = 3
	some := duty.NewLosses([]duty.Loss{lostChunk}, nil).WithPrints([]duty.Print{{ID: lostChunk.ID, Hash: [32]byte{1}}})
	unknown := duty.Losses{Unknown: true}
	for name, c := range map[string]struct {
		origin, told duty.Losses
		siteEra      uint32
		want         *duty.Losses
	}{
		"nothing is lost":          {siteEra: era},
		"a loss is found":          {origin: some, siteEra: era, want: new(some.WithoutMarks())},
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
		d.SetLosses(rollout.Losses{}.Updated(100, era, c.origin))
		d.Report(100, 0, report)
		order, isDue := d.Order(0)
		require.Equal(t, c.want != nil, isDue, name)
		require.Equal(t, c.want, order.Losses, name)
		if isDue {
			require.Equal(t, c.origin.List().ID, order.Lost.List, "%s: it may have been upgraded since its report", name)
		}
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
	byID, elsewhere := report, chunk.ID{Track: 4, Index: 5}
	byID.Kept, report.Copies = []chunk.ID{{Track: 1}, lostChunk.ID}, []duty.LostCopy{{Mark: 1}, {Mark: lostChunk.Mark, ID: elsewhere}}
	d.Report(101, 0, byID)
	d.Report(101, 1, report)
	exchange(101, d, l)
	l.Step(101)
	want := []rollout.Copy{{AP: 0, ID: lostChunk.ID}, {AP: 1, ID: elsewhere}}
	require.Equal(t, want, l.CopiesOf(lostChunk.ID, lostChunk.Mark), "one that returns later is asked")
}

// The origin mends a chunk in each second, so its list is never the same for as long as a site takes to go through it.
func TestASiteGetsThroughALongListWhileThatShrinks(t *testing.T) {
	const era, chunksLost, stored, secondsAnOrder = 2, 3*duty.PageMarks + 5, 3000, 4
	hashOf := func(id chunk.ID) [sha256.Size]byte { return sha256.Sum256(fmt.Append(nil, id.Index)) }
	var lost []duty.Loss
	for index := range int32(chunksLost) {
		lost = append(lost, duty.Loss{ID: chunk.ID{Track: 7, Index: index + 100}, Mark: duty.MarkOf(hashOf(chunk.ID{Index: 2 * index}))})
	}
	var ids []chunk.ID // The even ones are lost, as chunks of another track and index.
	for index := range int32(stored) {
		ids = append(ids, chunk.ID{Track: 8, Index: index})
	}
	h, err := holder.New(holder.Config{Capacity: 1e6, HashOf: hashOf}, nil, slices.Values(ids))
	require.NoError(t, err)
	s, _ := prepared(t, 1)
	d, losses := newDesk(s), rollout.Losses{}
	now := 100.0
	for ; h.Has(ids[1]); now += secondsAnOrder {
		require.Less(t, now, 130.0)
		lost = lost[:len(lost)-secondsAnOrder]
		losses = losses.Updated(now, era, duty.NewLosses(lost, nil))
		d.SetLosses(losses)
		d.Report(now, 0, h.Report(0))
		order, isDue := d.Order(0)
		require.True(t, isDue)
		require.LessOrEqual(t, len(order.Lost.Marks), duty.PageMarks)
		obey(t, h, &order, s.Pending.Table)
	}
	for _, id := range ids {
		require.Equal(t, id.Index%2 == 0, h.Has(id), id)
	}

	isNews := func(now float64, lost []duty.Loss) bool {
		d.SetLosses(losses.Updated(now, era, duty.NewLosses(lost, nil)))
		d.Report(now, 0, h.Report(0))
		return d.Due(0)
	}
	require.False(t, isNews(now, lost))
	require.True(t, isNews(now+60, lost), "what has been mended is freed in time")
	require.True(t, isNews(now, append(lost, lostChunk)), "a further loss is told at once")
}
