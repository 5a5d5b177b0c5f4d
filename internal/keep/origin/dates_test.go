package origin_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAnEmbargoOutlivesAPurgeAndABurial(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, records, _ := withFaultyCatalogue(t)
		purgeAndCompact := func() {
			purge(t, c, "film")
			_, err := records.Library.CompactPurged(t.Context())
			require.NoError(t, err)
		}
		releaseOf(t, c, "film", objectsOf(1), from(nextYear))
		purge(t, c, "film")
		stateOfNext := func(seed uint64) originapi.State {
			return c.Publish(origintest.Draft("film", seed, 1, 10)).StateAt(time.Now())
		}
		require.Equal(t, originapi.NotYetLicensed, stateOfNext(2))
		purgeAndCompact()
		require.Equal(t, originapi.NotYetLicensed, stateOfNext(3))

		_, objects := origintest.Draft("film", 3, 1, 10)
		releaseOf(t, c, "film", objects, from(time.Time{}))
		purgeAndCompact()
		require.Equal(t, originapi.Live, stateOfNext(4), "a date that was lifted stays so")
	})
}

// It needs the real clock, since a restore compares the backup's last change with the time of its file.
func TestARestoreSaysWhichDatesItMayHaveUndone(t *testing.T) {
	t.Parallel()
	c, dir := origintest.Start(t, 1, nil), t.TempDir()
	releaseOf(t, c, "premiere", objectsOf(1), from(nextYear))
	releaseOf(t, c, "classic", objectsOf(2), originapi.Licence{})
	save(t, c, dir)
	var told string
	restore := origin.Refounding{Storage: origin.Storage{Dir: t.TempDir()}, Bundle: c.Authority.Bundle, Tell: func(line string) { told += line + "\n" }}
	_, err := restore.Restore(t.Context(), dir, "")
	require.NoError(t, err)
	require.Contains(t, told, `"premiere" opens at `+nextYear.UTC().Format(time.RFC3339))
	require.NotContains(t, told, "classic")
}

// Even this backup may have a last change, since the operator's credential goes on record at some time.
func TestARestoreOfAnEmptyBackupNamesNoFalseDate(t *testing.T) {
	t.Parallel()
	began := time.Now().Truncate(time.Second)
	c, dir := origintest.Start(t, 1, nil), t.TempDir()
	save(t, c, dir)
	var told string
	restore := origin.Refounding{Storage: origin.Storage{Dir: t.TempDir()}, Bundle: c.Authority.Bundle, Tell: func(line string) { told += line + "\n" }}
	_, err := restore.Restore(t.Context(), dir, "")
	require.NoError(t, err)
	require.Contains(t, told, "0 title versions")
	_, rest, namesDate := strings.Cut(told, "since ")
	if namesDate {
		named, err := time.Parse(time.RFC3339, strings.Fields(rest)[0])
		require.NoError(t, err)
		require.WithinRange(t, named, began, time.Now())
	}
}

// withPeersAhead has the first node of three read the others' clocks as so far ahead of its own.
func withPeersAhead(t *testing.T, lead *atomic.Int64, lackedRoutes ...string) *origintest.Cluster {
	c := origintest.New(t, 3)
	clockAt := func(sign time.Duration) http.Handler {
		return wire.Query(wire.CBOR, func(*http.Request) (int64, error) {
			return time.Now().Add(sign * time.Duration(lead.Load())).UnixMilli(), nil
		})
	}
	for node := range c.Configs {
		c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				caller, _ := trust.Peer(r.TLS)
				isForClock := r.URL.Path == "/peer/v1/clock"
				switch {
				case slices.Contains(lackedRoutes, r.URL.Path):
					http.NotFound(w, r)
				case isForClock && caller.Name == "origin1":
					clockAt(1).ServeHTTP(w, r)
				case isForClock && node == 0:
					clockAt(-1).ServeHTTP(w, r)
				default:
					next.ServeHTTP(w, r)
				}
			})
		}
	}
	c.StartAll()
	return c
}

// firstNodesWord gives its look-up of a name.
func firstNodesWord(t *testing.T, c *origintest.Cluster, name string) (originapi.Lookup, error) {
	answer, err := c.Client(c.Authority.Bundle, 0).Lookup(t.Context(), name, "nonce")
	if err != nil {
		return originapi.Lookup{}, err
	}
	return originapi.OpenLookup(c.Authority.Bundle, answer, name, "nonce")
}

func TestANodeWithAWrongClockOpensNoTitle(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var lead atomic.Int64
		lead.Store(int64(-3 * time.Hour))
		c := withPeersAhead(t, &lead)
		film := releaseOf(t, c, "film", objectsOf(1), from(time.Now().Add(-time.Hour)))
		releaseOf(t, c, "undated", objectsOf(2), originapi.Licence{})
		requireWithheld := func() {
			err := readChunk(t, c.Client(c.Authority.Bundle, 0), film.objects[0], originapi.Grounds{Track: film.track})
			require.Equal(t, http.StatusNotFound, wire.Status(err))
		}
		lookup, err := firstNodesWord(t, c, "film")
		require.NoError(t, err)
		require.Equal(t, originapi.NotYetLicensed, lookup.State)
		requireWithheld()

		// The node that has stayed running still knows the third's.
		c.Stop(2)
		c.Stop(0)
		c.Start(0)
		c.AwaitReady(0, 1)
		lookup, err = firstNodesWord(t, c, "film")
		require.NoError(t, err)
		require.Equal(t, originapi.NotYetLicensed, lookup.State)
		requireWithheld()

		// Of two clocks, either may be the wrong one.
		for _, node := range []int{1, 0} { // Neither may remember the third's, or the other's verdict.
			c.Stop(node)
			c.Start(node)
			c.AwaitReady(0, 1)
		}
		_, err = firstNodesWord(t, c, "film")
		require.ErrorContains(t, err, "clocks disagree")
		requireWithheld()
		lookup, err = firstNodesWord(t, c, "undated")
		require.NoError(t, err)
		require.Equal(t, originapi.Live, lookup.State)
	})
}

func TestTheListFollowsAClockThatIsSetBack(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var lead atomic.Int64
		lead.Store(int64(3 * time.Hour))
		c := withPeersAhead(t, &lead)
		empty, err := firstNodesWord(t, c, originapi.ListName)
		require.NoError(t, err)
		releaseOf(t, c, "film", objectsOf(1), from(time.Now().Add(time.Hour)))
		early, err := firstNodesWord(t, c, originapi.ListName)
		require.NoError(t, err)
		require.NotEqual(t, empty.Manifest, early.Manifest)

		lead.Store(0)
		var later originapi.Lookup
		require.Eventually(t, func() bool {
			later, err = firstNodesWord(t, c, originapi.ListName)
			return err == nil && later.At <= time.Now().Unix()
		}, origintest.Patience, 50*time.Millisecond)
		require.Equal(t, empty.Manifest, later.Manifest)
	})
}

func TestAClockCountsThoughItsNodeGivesNoVerdict(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var lead atomic.Int64
		lead.Store(int64(-3 * time.Hour))
		c := withPeersAhead(t, &lead, "/peer/v1/clock-verdict")
		releaseOf(t, c, "film", objectsOf(1), from(time.Now().Add(-time.Hour)))
		lookup, err := firstNodesWord(t, c, "film")
		require.NotEqual(t, originapi.Live, lookup.State, err)
	})
}

func TestAVersionThatIsReplacedWhileClocksTieWasNotOpen(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var lead atomic.Int64
		lead.Store(int64(-3 * time.Hour))
		c := withPeersAhead(t, &lead)
		film := releaseOf(t, c, "film", objectsOf(1), from(time.Now().Add(-time.Hour)))
		leaveTwoClocks(c)
		c.Operator = c.Client(c.Credential(trust.RoleOperator, "second"), 0)
		releaseOf(t, c, "film", objectsOf(2), from(time.Time{}))
		err := readChunk(t, c.Client(c.Authority.Bundle, 0), film.objects[0], originapi.Grounds{Track: film.track})
		require.Equal(t, http.StatusNotFound, wire.Status(err))
	})
}
