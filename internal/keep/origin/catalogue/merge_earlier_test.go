package catalogue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// An earlier release left a title's terms without a stamp.
func TestTheFirstTakedownOfAnEarlierReleasesTitleIsMergedBack(t *testing.T) {
	c := New(nil, new(trust.Revocations))
	c.Library.titles.rows["film"] = row[originapi.Title]{value: originapi.Title{Name: "film", State: originapi.Live, Version: 1, Changes: 1}}
	c.Library.versions.rows[versionName("film", 1)] = row[version]{value: version{Tracks: []chunk.TrackID{7}}}
	withdrawal := c.Library.editOf("film")
	withdrawn := withdrawal.terms.Withdrew(withheld.Stamp{Era: trust.FirstEra, Count: int64(withdrawal.Changes)})

	merged, isNews := c.Library.editOf("film").merged(withheld.LatestOf(withdrawn.Entries()), []chunk.TrackID{withdrawn.ID}, nil)
	require.True(t, isNews)
	withdrawn.Hold = withheld.HoldWithdrawn
	require.Equal(t, withdrawn, merged)
}

// A node of 4616f6b5 stops at a value of a later format than the first, in any table that it mirrors.
func TestARestoredCatalogueHasARecordThatStopsTheLastRelease(t *testing.T) {
	c, latest := New(nil, new(trust.Revocations)), byte(0)
	for _, record := range Closed(Closed(nil, 2), 3) {
		require.NoError(t, c.Withheld.closed.apply(string(record.Key), record.Value, 1, false))
		require.False(t, c.passing(string(record.Key)), "a backup has it too")
		latest = max(latest, record.Value[0])
	}
	require.Len(t, c.Withheld.closed.rows, 2)
	require.Greater(t, latest, byte(1))
}
