package peer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/peer"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// missShare replays the live views with unlimited airtime.
func missShare(city *scenario.City, live *scenario.Live, m placement.Map) float64 {
	var missed, played float64
	for _, v := range live.Views {
		track, contacts := plan.CityTrack(city, v.Title), live.Vehicles[v.Vehicle].Contacts
		met, held := chunk.NewSet(track.Count), chunk.NewSet(track.Count)
		for n := range v.Chunks {
			for ; len(contacts) > 0 && float64(contacts[0].Enter) < v.Start+float64(n)*city.ChunkS; contacts = contacts[1:] {
				if float64(contacts[0].Leave) > v.Start {
					m.Held(contacts[0].AP, &track, held)
					for i := range held.All() {
						met.Add(i)
					}
				}
			}
			if played++; !met.Has(v.First + n) {
				missed++
			}
		}
	}
	return missed / played
}

func TestPeersUseTheWholeDiskAndRankAsExpected(t *testing.T) {
	c := citygen.Default(150)
	c.Titles, c.Chunks, c.DiskShare, c.HistoryS, c.WarmupS, c.ScoredS = 400, 150, 0.03, 1800, 60, 1740
	city, live, err := citygen.Generate(c)
	require.NoError(t, err)
	city.APs[3].StorageGB /= 2
	in := plan.FromCity(city, false)
	ours, err := plan.First(in)
	require.NoError(t, err)

	miss := map[string]float64{"scatter": missShare(city, live, ours)}
	for _, name := range peer.Names() {
		m, err := peer.New(name, in)
		require.NoError(t, err)
		if miss[name] = missShare(city, live, m); name == "everything" {
			continue
		}
		var full float64
		for ap := range in.APs {
			var bytes int64
			for _, track := range in.Tracks {
				held := chunk.NewSet(track.Count)
				m.Held(int32(ap), &track.Track, held)
				bytes += int64(held.Len()) * track.Bytes
			}
			require.LessOrEqual(t, bytes, in.APs[ap].Disk, name)
			full += float64(bytes) / float64(in.APs[ap].Disk) / float64(len(in.APs))
		}
		require.Greater(t, full, 0.95, name)
	}
	for _, pair := range [][2]string{
		{"everything", "scatter"}, {"scatter", "random"}, {"random", "lru"}, {"random", "top-chunks"},
		{"top-chunks", "top-titles"}, {"femto", "top-titles"}, {"sprinkler", "top-titles"},
	} {
		require.Less(t, miss[pair[0]], miss[pair[1]], "%v in %v", pair, miss)
	}
}

func TestPeersCopeWithNothing(t *testing.T) {
	track := chunk.Track{ID: 1, Count: 70, Bytes: 10, Seconds: 4}
	for _, name := range peer.Names() {
		for _, in := range []*plan.Input{{}, {APs: []plan.AP{{Disk: 1e6}}}, {Tracks: []plan.Track{{Track: track}}}} {
			_, err := peer.New(name, in)
			require.NoError(t, err, name)
		}
		m, err := peer.New(name, &plan.Input{APs: []plan.AP{{Disk: 1e6}}, Tracks: []plan.Track{{Track: track}}})
		require.NoError(t, err)
		held := chunk.NewSet(track.Count)
		m.Held(0, &track, held)
		require.Equal(t, 70, held.Len(), name)
	}
	_, err := peer.New("best", &plan.Input{})
	require.ErrorContains(t, err, "top-titles")
}
