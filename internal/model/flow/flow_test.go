package flow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/scenario"
)

func trip(aps ...int32) (v scenario.Vehicle) {
	for i, ap := range aps {
		v.Contacts = append(v.Contacts, scenario.Contact{AP: ap, Enter: float32(20 * i), Leave: float32(20*i + 12)})
	}
	return v
}

// crossing has traffic from 0 to 1 and from 3 to 4, both through 2.
func crossing() *flow.Model {
	return flow.Build(6, []scenario.Vehicle{trip(0, 2, 1), trip(0, 2, 1), trip(0, 2, 1), trip(0, 2, 4), trip(3, 2, 4)})
}

func TestWayOnDependsOnWayIn(t *testing.T) {
	m := crossing()
	turn, chance := m.Likeliest(0, 2)
	require.Equal(t, int32(1), turn.To)
	require.InDelta(t, 3/4.5, chance, 1e-9)
	require.Equal(t, int32(1), m.Draw(0, 2, 0.74).To)
	require.Equal(t, int32(4), m.Draw(0, 2, 0.76).To)
	require.Equal(t, int32(4), m.Draw(3, 2, 0).To)
	require.InDelta(t, 12, m.Pass(0, 2, 1).Stay, 1e-6)
	require.InDelta(t, 20, m.Pass(5, 2, 5).Hop, 1e-6)
}

func TestUnknownPlacesHaveUsualTimesAndNoWayOn(t *testing.T) {
	for _, m := range []*flow.Model{nil, flow.Build(0, nil), crossing()} {
		for _, ap := range []int32{flow.None, 5, 99} {
			turn := m.Draw(flow.None, ap, 0.5)
			require.Equal(t, flow.None, turn.To)
			require.Positive(t, turn.Hop)
		}
	}
}

func TestBulletinKeepsLoadsRoughly(t *testing.T) {
	b, want := flow.NewBulletin(3), flow.Load{Crowd: 12, Radio: 0.4, Backhaul: 0.9, Price: 0.05, Strain: 0.2, BackhaulRate: 2.5e6}
	b.Set(0, want)
	b.SetDark(1)
	entry := b.Entry(0)
	state, got := entry.State(), entry.Load()
	require.Equal(t, flow.Lit, state)
	require.InEpsilonSlice(t,
		[]float32{want.Crowd, want.Radio, want.Backhaul, want.Price, want.Strain, want.BackhaulRate},
		[]float32{got.Crowd, got.Radio, got.Backhaul, got.Price, got.Strain, got.BackhaulRate}, 0.05)
	for ap, want := range map[int32]flow.State{1: flow.Dark, 2: flow.Unreported, 3: flow.Unreported, -1: flow.Unreported} {
		state := b.Entry(ap).State()
		require.Equal(t, want, state)
	}
}

func TestModelSurvivesEncoding(t *testing.T) {
	m := crossing()
	data, err := m.Encode()
	require.NoError(t, err)
	got, err := flow.DecodeModel(data)
	require.NoError(t, err)
	require.Equal(t, m, got)

	m.Format++
	data, err = m.Encode()
	require.NoError(t, err)
	_, err = flow.DecodeModel(data)
	require.ErrorContains(t, err, "format")
}

func FuzzDecodeModel(f *testing.F) {
	seed, err := crossing().Encode()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := flow.DecodeModel(data)
		if err != nil {
			return
		}
		for ap := range m.APs() {
			require.Less(t, m.Draw(0, ap, 0.99).To, m.APs())
		}
	})
}
