package fleet_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// havePublished publishes a title unless the catalogue has it, so that its viewing counts.
func (r *rig) havePublished(name string) {
	entry, _ := r.Operator.Title(r.t.Context(), name) // An unknown title is an error.
	if entry.Version == 0 {
		r.publish(name, 1)
	}
}

// watchAt sends a meter's one statement, with 4 s of each title, by a tablet's clock.
func (r *rig) watchAt(clock time.Time, meter uint64, titles ...string) viewing.Receipt {
	statement := viewing.Statement{Number: 1}
	for _, name := range titles {
		statement.Entries = append(statement.Entries, viewing.Entry{Month: viewing.MonthOf(clock), Title: name, Seconds: 4})
	}
	receipt, err := r.Operator.ClaimViewing(r.t.Context(), &viewing.Claim{Meter: meter, Statements: []viewing.Statement{statement}, Clock: clock.Unix()})
	require.NoError(r.t, err)
	return receipt
}

func TestOnlyTitlesThatTheCatalogueHasHadAreCounted(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, now := newOrigin(t, 1, fleet.Config{}), time.Now()
		r.watchAt(now, 1, "later")
		r.requireViewing([]fleetapi.Viewing{})
		require.EqualValues(t, 1, r.watchAt(now, 1, "later").Saved, "the tablet may let go of it")

		r.publish("later", 1)
		r.publish("film", 2)
		_, err := r.Operator.Withdraw(t.Context(), "film")
		require.NoError(t, err)
		_, err = r.Operator.Purge(t.Context(), "film")
		require.NoError(t, err)
		r.watchAt(now, 2, "made up", "film")
		r.requireViewing(filmWatched(4))
	})
}

func TestViewingOfATitleThatASalvageLostCountsOnceItIsBack(t *testing.T) {
	t.Parallel()
	r := newSalvageRig(t, 1)
	snapshot := r.snapshot()
	r.StartAll()
	r.publish("film", 1)
	r.stopAll()
	r.salvage(snapshot)
	r.StartAll()
	r.watchAt(time.Now(), 1, "film", "made up")
	r.requireViewing([]fleetapi.Viewing{})
	r.publish("film", 1)
	r.requireViewing(filmWatched(4))
}

func TestTimeOnWhoseMonthTheClocksDisagreeIsShownApartInOneExport(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, now := newOrigin(t, 1, fleet.Config{}), time.Now()
		ahead := now.AddDate(0, 6, 0)
		r.publish("film", 1)
		r.watchAt(now, 1, "film")
		r.watchAt(ahead, 2, "film")
		apart := fleetapi.Viewing{Month: viewing.MonthOf(ahead) + "/" + viewing.MonthOf(now), Title: "film", Seconds: 4}
		for month, want := range map[string][]fleetapi.Viewing{
			"":                     append(filmWatched(4), apart),
			viewing.MonthOf(now):   append(filmWatched(4), apart),
			viewing.MonthOf(ahead): {},
			"2025-01":              {},
		} {
			rows, err := r.client.Viewing(t.Context(), month)
			require.NoError(t, err)
			require.Equal(t, want, rows, month)
		}
	})
}

func TestTheMonthGoesByTheClockOfMostNodes(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var most wallClock
		most.set(70 * 24 * time.Hour)
		r := newOrigin(t, 1, fleet.Config{Clock: most.now})
		r.havePublished("film")
		later := most.now()
		r.watchAt(later, 1, "film")
		most.set(0)
		r.watchAt(time.Now(), 2, "film")
		rows, err := r.client.Viewing(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, append(filmWatched(4), fleetapi.Viewing{Month: viewing.MonthOf(later), Title: "film", Seconds: 4}), rows)
	})
}
