package fleet_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario/citygen"
	"velmora.example/roadside.git/tablet"
)

// lose restarts a lone origin without some of a shelf's objects, or with no digests without all.
func (r *rig) lose(shelf catalogue.Shelf, digests ...title.Hash) {
	r.Stop(0)
	r.startWithout(shelf, digests...)
}

// startWithout is lose for an origin that is stopped.
func (r *rig) startWithout(shelf catalogue.Shelf, digests ...title.Hash) {
	store, err := blob.OpenDisk(r.Configs[0].Dir+"/"+string(shelf), 0)
	require.NoError(r.t, err)
	if digests == nil {
		for digest, err := range store.List(r.t.Context()) {
			require.NoError(r.t, err)
			digests = append(digests, digest)
		}
	}
	require.NoError(r.t, store.Delete(r.t.Context(), digests))
	r.StartAll()
}

// roomyTown has one title, so that a disk holds an old share and a new one.
func roomyTown(t *testing.T) *rig { return roomyTownOf(t, 1) }

func roomyTownOf(t *testing.T, nodes int) *rig {
	r := newOrigin(t, nodes, fleet.Config{})
	var err error
	r.city, _, err = citygen.Generate(citygen.Town())
	require.NoError(t, err)
	r.load(r.city, false)
	for _, place := range r.city.APs {
		r.enrol(place.Name)
	}
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == len(r.sites) })
	r.publish("film 0", 0)
	r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Active != nil })
	return r
}

func TestTheFleetGoesOnWithoutItsBlobsAndNamesWhatIsLost(t *testing.T) {
	t.Parallel()
	r, ctx := roomyTown(t), t.Context()
	now, earlier := viewing.MonthOf(time.Now()), viewing.MonthOf(time.Now().AddDate(0, -2, 0))
	claim := func(number uint64, months ...string) []fleetapi.Viewing {
		statement := viewing.Statement{Number: number}
		for _, month := range months {
			statement.Entries = append(statement.Entries, viewing.Entry{Month: month, Title: "film 0", Seconds: 4})
		}
		_, err := r.Operator.ClaimViewing(ctx, &viewing.Claim{Meter: 7, Statements: []viewing.Statement{statement}, Clock: time.Now().Unix()})
		require.NoError(t, err)
		rows, err := r.client.Viewing(ctx, "")
		require.NoError(t, err)
		return rows
	}
	claim(1, earlier, now)
	before := r.settle()

	r.lose(catalogue.Blobs)
	after := r.await(func(s *fleetapi.Status) bool {
		return s.Settled && s.Active != nil && s.Active.Number != before.Active.Number && s.Fleet.Switched == len(r.sites)
	})
	r.requireServed(after)
	require.Contains(t, after.Problem, "streets are lost")
	r.Await(func() error {
		_, err := r.Operator.Blob(ctx, title.Hash(r.outlook().Model))
		return err
	})
	r.Await(func() error {
		_, err := r.follow(tablet.Route{Course: []tablet.Position{{Lon: r.city.APs[0].Lon, Lat: r.city.APs[0].Lat}, {Lon: r.city.APs[1].Lon, Lat: r.city.APs[1].Lat}}})
		return err
	})
	want := []fleetapi.Viewing{{Month: earlier, Incomplete: true}, {Month: now, Title: "film 0", Seconds: 4, Incomplete: true}}
	require.Equal(t, want, claim(2, now))

	r.load(r.city, true)
	r.Stop(0)
	r.StartAll()
	require.NotContains(t, r.settle().Problem, "lost")
	rows, err := r.client.Viewing(ctx, "")
	require.NoError(t, err)
	require.Equal(t, want, rows)
}

func TestALostPendingPlacementIsPlannedAgain(t *testing.T) {
	t.Parallel()
	r := roomyTown(t)
	stalled := r.stall()
	r.lose(catalogue.Blobs, digestOf(t, stalled.Pending))
	r.starve(false)
	r.requireServed(r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Active.Number != stalled.Active.Number }))
}

func TestATitleWhoseManifestIsLostKeepsItsCopiesAndStopsNothing(t *testing.T) {
	t.Parallel()
	r := roomyTown(t)
	entry, err := r.Operator.Title(t.Context(), "film 0")
	require.NoError(t, err)
	r.lose(catalogue.Titles, entry.Manifest)
	r.publish("new", 99)
	status := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Titles == 2 && s.Unplaced == 0 })
	require.Contains(t, status.Problem, `"film 0"`)
	require.Positive(t, r.copiesOf("film 0"))

	r.publish("film 0", 0)
	r.await(func(s *fleetapi.Status) bool { return s.Problem == "" })
}

func TestViewingTimeOutlastsADiskThatIsAwayForOneStart(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		for fault, unreadable := range map[string]bool{"its packs can't be read": true, "it is not mounted": false} {
			r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
			month, dir := viewing.MonthOf(time.Now()), filepath.Join(r.Configs[0].Dir, string(catalogue.Blobs))
			r.publish("film", 1)
			watch := func(meter uint64) ([]fleetapi.Viewing, error) {
				statement := viewing.Statement{Number: 1, Entries: []viewing.Entry{{Month: month, Title: "film", Seconds: 4}}}
				if _, err := r.Operator.ClaimViewing(ctx, &viewing.Claim{Meter: meter, Statements: []viewing.Statement{statement}}); err != nil {
					return nil, err
				}
				return r.client.Viewing(ctx, "")
			}
			_, err := watch(1)
			require.NoError(t, err)
			r.Stop(0)
			packs, err := filepath.Glob(filepath.Join(dir, "*.pack"))
			require.NoError(t, err)
			for _, pack := range packs {
				require.NoError(t, os.Rename(pack, pack+".away"))
				if unreadable {
					require.NoError(t, os.Symlink(pack, pack))
				}
			}
			r.StartAll()
			if unreadable {
				ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
				_, err = r.client.Viewing(ctx, "")
				cancel()
				require.Error(t, err, "nothing is written off")
			} else {
				_, err = watch(2)
				require.NoError(t, err)
			}
			r.Stop(0)
			for i, pack := range packs {
				if unreadable {
					require.NoError(t, os.Remove(pack))
				}
				require.NoError(t, os.Rename(pack+".away", filepath.Join(dir, fmt.Sprintf("%012x.pack", 1000+i))))
			}
			r.StartAll()
			rows, err := watch(2)
			require.NoError(t, err)
			require.Equal(t, []fleetapi.Viewing{{Month: month, Title: "film", Seconds: 8}}, rows, fault)
		}
	})
}
