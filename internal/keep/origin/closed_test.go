package origin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

func listVersionOf(t *testing.T, c *origintest.Cluster) withheld.Version {
	list := withhold.Open(withhold.Config{Bundle: c.Authority.Bundle})
	require.NoError(t, list.CatchUp(t.Context(), c.Operator))
	return list.Version()
}

func TestARestoredOriginGivesNoLeaseAndNoListOfTitlesUntilItOpens(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		l, saved := startLessor(t, 1), t.TempDir()
		tokens, err := l.Operator.Tokens(t.Context(), trust.RoleAP, []string{"quay"})
		require.NoError(t, err)
		credential, err := l.Operator.Enrol(t.Context(), l.Authority.Bundle.Public(), tokens[0])
		require.NoError(t, err)
		site := listSite{withhold.Open(withhold.Config{Bundle: l.Authority.Bundle}), t, l.Client(credential, 0)}
		l.requireAtOnce(l.publish("film", 1, undated), l.setTerm(time.Hour))
		titles, err := tryLookUp(t, l.Cluster, originapi.ListName)
		require.NoError(t, err)
		save(t, l.Cluster, saved)
		restoreInPlace(t, l.Cluster, saved)

		ask := func() (lease, list error) {
			_, lease = site.origin.Grant(t.Context(), originapi.LeaseAsk{})
			_, list = l.Client(l.Authority.Bundle, 0).Blob(t.Context(), titles.Manifest)
			return lease, list
		}
		lease, list := ask()
		require.ErrorContains(t, lease, "restored")
		require.ErrorContains(t, list, "restored")
		site.meet()
		lease, list = ask()
		require.NoError(t, lease)
		require.NoError(t, list)
	})
}

func TestARestoredOriginCountsOnlyTheLastWordOfASoundSiteFromBefore(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		revoke := func(name string) {
			require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleAP, Name: name}))
		}
		replaced := enrolListSite(t, c, "b")
		revoke("b")
		a, b := enrolListSite(t, c, "a"), enrolListSite(t, c, "b")
		enrolListSite(t, c, "gone")
		revoke("gone")
		save(t, c, saved)
		restoreInPlace(t, c, saved)

		era := listVersionOf(t, c).Era
		enrolListSite(t, c, "new").meet()
		enrolListSite(t, c, "newer")
		a.meet()
		for name, word := range map[string]struct {
			from      *originapi.Client
			completes uint32
		}{
			"half of the sites":       {a.origin, era},
			"a site with more to say": {b.origin, 0},
			"an earlier era's word":   {b.origin, era - 1},
			"a replaced credential":   {replaced.origin, era},
			"a tablet of that name":   {c.Client(c.Credential(trust.RoleTablet, "b")), era},
		} {
			require.NoError(t, word.from.Return(t.Context(), originapi.Return{Completes: word.completes}), name)
			_, err := tryLookUp(t, c, "film")
			require.ErrorContains(t, err, "restored", name)
		}
		givenUp, err := c.Operator.Reopen(t.Context())
		require.NoError(t, err)
		require.Equal(t, originapi.Awaited{Sites: []string{"b"}, Needed: 1}, givenUp)
	})
}

func TestAnotherClustersListWithholdsNothingAtTheOrigin(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		save(t, c, saved)
		restoreInPlace(t, c, saved)
		publishSmall(c, 1, "film")
		film, err := tryLookUp(t, c, "film")
		require.NoError(t, err)
		for _, era := range []uint32{1, film.List.Era, film.List.Era + 1} {
			theirs := withheld.Version{Cluster: withheld.ClusterOf("another"), Era: era, Revision: film.List.Revision + 1000}
			parts := withhold.Sign(c.Authority, 0, theirs, nil, []withheld.Entry{withheld.Purged(film.Tracks[0], withheld.Forever)})
			require.Equal(t, http.StatusConflict, wire.Status(c.Operator.Return(t.Context(), originapi.Return{Parts: parts})), "era %d", era)
		}
		requireStates(t, c, map[string]originapi.State{"film": originapi.Live})
	})
}

func TestAnOriginStopsOnceItHearsThatARestoredOneHasReplacedIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		successor := withheld.Version{Cluster: listVersionOf(t, c).Cluster, Era: 7, Revision: 1}
		// It may stop before it has answered.
		_ = c.Client(c.Authority.Bundle, 0).Return(t.Context(), originapi.Return{Parts: withhold.Sign(c.Authority, 0, successor, nil, nil)})
		c.Await(func() error { return stoppedFor(c, 0, "--era 8") })
	})
}

// The same content under the same name has the same tracks in both clusters.
func TestAClusterThatIsFoundedOnNothingInheritsNoPurge(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		publishSmall(c, 1, "film", "other", "third")
		purge(t, c, "film")
		c.Stop(0)
		list, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, withhold.FileName))
		require.NoError(t, err)
		c.Configs[0].Dir = t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, withhold.FileName), list, 0o600))
		c.StartAll()

		publishSmall(c, 1, "film")
		film, err := tryLookUp(t, c, "film")
		require.NoError(t, err)
		_, objects := origintest.Draft("film", 1, 3, 2000)
		require.NoError(t, readChunk(t, c.Client(c.Authority.Bundle, 0), objects[0], beginView(t, c, "film")))
		site := enrolListSite(t, c, "quay")
		site.meet()
		require.False(t, site.Ends(film.Grant(film.Tracks[0])))
	})
}
