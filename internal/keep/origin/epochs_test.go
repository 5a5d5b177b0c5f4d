package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

// rollBack puts every node back to before a withdrawal which only the site has heard, and then revokes some tablets.
func rollBack(t *testing.T, c *origintest.Cluster, site listSite, revocations int) {
	var all []int
	for node := range c.Configs {
		all = append(all, node)
	}
	publishSmall(c, 1, "film")
	c.Stop(all...)
	var earlier []string
	for _, node := range all {
		earlier = append(earlier, copyOf(t, c, node))
	}
	c.StartAll()
	withdraw(t, c, "film")
	site.meet()
	c.Stop(all...)
	for node, dir := range earlier {
		c.Configs[node].Dir = dir
	}
	c.StartAll()
	for i := range revocations {
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint("bus-", i)}))
	}
}

func TestARollbackShowsHoweverFarTheClusterHasGoneOn(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		for _, revocations := range []int{1, 2, 30} { // The first gives the lost withdrawal's very revision.
			t.Run(fmt.Sprintf("nodes=%d,revocations=%d", nodes, revocations), func(t *testing.T) {
				origintest.InVirtualTime(t, func(t *testing.T) {
					c := origintest.Start(t, nodes, nil)
					site := enrolListSite(t, c, "quay")
					rollBack(t, c, site, revocations)
					film, err := tryLookUp(t, c, "film")
					require.NoError(t, err)
					require.NoError(t, site.CatchUp(t.Context(), site.origin))
					require.Equal(t, withheld.IsWithdrawn, site.Bars(film.Grant(film.Tracks[0]), film.At))
					require.True(t, site.Owes(film.List))
					_ = site.HandBack(t.Context(), site.origin, film.List) // It may stop before it has answered.
					for node := range nodes {
						c.Await(func() error { return stoppedFor(c, node, "rolled back") })
					}
					c.Stop(0)
					c.Start(0)
					c.Await(func() error { return stoppedFor(c, 0, "rolled back") })
				})
			})
		}
	}
}

func TestASalvageAfterAForkHasBothBranches(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	site := enrolListSite(t, c, "quay")
	rollBack(t, c, site, 5)
	film, err := tryLookUp(t, c, "film")
	require.NoError(t, err)
	require.NoError(t, site.CatchUp(t.Context(), site.origin))
	_ = site.HandBack(t.Context(), site.origin, film.List) // It may stop before it has answered.
	c.Await(func() error { return stoppedFor(c, 0, "rolled back") })
	c.Stop(0)
	_, err = origin.Salvage(t.Context(), c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	c.StartAll()
	reopen(c)
	requireStates(t, c, map[string]originapi.State{"film": originapi.Withdrawn})
	site.meet()
	require.True(t, site.Revokes(trust.Identity{Role: trust.RoleTablet, Name: "bus-0", Serial: "1"}))
}

func TestRestartsAreNoForkAndLeaveNoEpochsBehind(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		site := enrolListSite(t, c, "quay")
		restart := func(times int) {
			for i := range times {
				c.Stop(i % 3)
				c.Start(i % 3)
				c.AwaitReady(0, 1, 2)
			}
		}
		var sizes []int
		for i, restarts := range []int{2, 6} {
			restart(restarts)
			require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint("bus-", i)}))
			parts, err := c.Operator.Withheld(t.Context(), site.Version())
			require.NoError(t, err)
			sizes = append(sizes, parts.Bytes())
			site.meet()
		}
		require.Less(t, sizes[1], sizes[0]+25, "it has only the first list's last epoch beyond that")
		require.Equal(t, withheld.Same, site.Compare(listVersionOf(t, c)))
	})
}

// A snapshot of running nodes has their epoch, and so has whatever they did next.
func TestARollbackToASnapshotOfRunningNodesShows(t *testing.T) {
	for name, then := range map[string]func(*origintest.Cluster){
		"at once": func(*origintest.Cluster) {},
		"after other writes and restarts": func(c *origintest.Cluster) {
			for i := range 10 {
				publishSmall(c, 1, fmt.Sprint("new-", i))
			}
			for range 2 {
				c.Stop(0)
				c.StartAll()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.Start(t, 1, nil)
				site := enrolListSite(t, c, "quay")
				publishSmall(c, 1, "film")
				time.Sleep(time.Minute)
				snapshot := copyOf(t, c, 0)
				withdraw(t, c, "film")
				site.meet()
				c.Stop(0)
				c.Configs[0].Dir = snapshot
				c.StartAll()
				then(c)
				require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "bus"}))
				require.NoError(t, site.CatchUp(t.Context(), site.origin))
				_ = site.HandBack(t.Context(), site.origin, listVersionOf(t, c)) // It may stop before it has answered.
				c.Await(func() error { return stoppedFor(c, 0, "rolled back") })
			})
		})
	}
}
