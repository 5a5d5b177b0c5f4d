package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

func TestAReleasesPlacedTitlesAreThoseThatItBroughtWhateverTheirTimes(t *testing.T) {
	spans := []placement.Span{{End: 1, Level: 1}}
	entries := []placement.Entry{{Track: 1, Title: 1, Bytes: 1, Spans: spans}, {Track: 2, Title: 2, Bytes: 1, Spans: spans}}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, entries)
	require.NoError(t, err)
	listing := func(name string, track chunk.TrackID, published time.Time) origin.Listing {
		return origin.Listing{Title: originapi.Title{Name: name, Published: published}, Tracks: []origin.Track{{Track: &chunk.Track{ID: track}}}}
	}
	// The clock has been set back by a day since the old one was published.
	titles := []origin.Listing{listing("old", 1, time.Now().Add(23*time.Hour)), listing("new", 2, time.Now())}
	last := rollout.Entry{Basis: rollout.Basis{At: now() - 600}}
	release := rollout.Release{Basis: rollout.Basis{Reason: rollout.ReasonRelease, At: now()}}
	share := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
	placed := func(state *rollout.State) []string {
		active := rollout.NewLayout(placement.New(table, []*placement.Share{share}), placement.Digest{})
		snapshot := &rollout.Snapshot{State: state, Active: active}
		return releaseOf(&release, snapshot, titles, 0).Placed.Names
	}
	require.Empty(t, placed(&rollout.State{Active: &last}), "before the first link")
	link := rollout.Entry{Basis: release.Basis, NewTitles: []uint64{2}}
	require.Equal(t, []string{"new"}, placed(&rollout.State{Active: &link, Earlier: []rollout.Entry{last}}))
	share = table.Empty()
	require.Empty(t, placed(&rollout.State{Active: &link}), "no access point has a copy")
}

func TestATitleIsUnplacedWhileItWaitsForItsFirstCopy(t *testing.T) {
	title := &origin.Listing{Tracks: []origin.Track{{Track: &chunk.Track{ID: 1}}}}
	for name, c := range map[string]struct{ held, rises, unconfirmed, waits bool }{
		"a step has yet to bring one": {rises: true, waits: true},
		"a step has brought one":      {rises: true, held: true},
		"no site is confirmed":        {held: true, unconfirmed: true, waits: true},
		"the plan has no use for one": {},
	} {
		entry := placement.Entry{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 1, Level: 1}}}
		if c.rises {
			entry.Batch = 5
		}
		table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{entry})
		require.NoError(t, err)
		share := table.Empty()
		if c.held {
			share = placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
		}
		p := placement.New(table, []*placement.Share{share})
		p.Unconfirmed[0] = c.unconfirmed
		require.Equal(t, c.waits, awaitsCopies(rollout.NewLayout(p, placement.Digest{}), title), name)
	}
}
