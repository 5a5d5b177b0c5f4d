package origin_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

const survivor = 1

func TestATitleThatAForkHasLostIsSetAside(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		requireSetAside(t, func(c *origintest.Cluster) string { return c.Configs[survivor].Dir })
	})
}

func TestATitleSeenJustBeforeAKillIsSetAside(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		requireSetAside(t, func(c *origintest.Cluster) string {
			entry, err := c.Client(c.Credential(trust.RoleOperator, "ana"), survivor).Title(t.Context(), "film")
			require.NoError(t, err)
			require.Equal(t, originapi.Live, entry.State)
			atTheKill, dir := t.TempDir(), c.Configs[survivor].Dir
			require.NoError(t, os.Mkdir(filepath.Join(atTheKill, "committed.new"), 0o700))
			notes, err := fs.Glob(os.DirFS(dir), "committed.new/*")
			require.NoError(t, err)
			for _, name := range append(notes, "committed") { // A note goes only once the file has its versions.
				_ = os.Link(filepath.Join(dir, name), filepath.Join(atTheKill, name))
			}
			return atTheKill
		})
	})
}

// requireSetAside puts every node's metadata back together, as the survivor's is when it rejoins a stale majority.
// afterPublish gives the folder that has what the survivor noted.
func requireSetAside(t *testing.T, afterPublish func(*origintest.Cluster) string) {
	c := origintest.New(t, 3)
	host := mountedHost(c, 0)
	c.StartAll()
	publish(c, "purged", 2)
	purge(t, c, "purged") // Each start now sweeps.
	c.Stop(0, 1, 2)
	stale := []string{copyOf(t, c, 0), copyOf(t, c, 1), copyOf(t, c, 2)}
	c.StartAll()
	film := publish(c, "film", 1)
	noted := afterPublish(c)
	c.AwaitHealed()
	c.Stop(0, 1, 2)
	for kept, from := range map[string]string{"titles": c.Configs[survivor].Dir, "committed": noted, "committed.new": noted} {
		require.NoError(t, os.RemoveAll(filepath.Join(stale[survivor], kept)))
		_ = os.Rename(filepath.Join(from, kept), filepath.Join(stale[survivor], kept)) // The checks below show a failure.
	}
	for node, dir := range stale {
		c.Configs[node].Dir = dir
	}

	c.StartAll()
	require.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(host.Load().Fault()), "with no purge") }, origintest.Patience, packPause)
	c.AwaitHealed()
	c.Stop(survivor)
	for _, object := range film {
		data, err := c.Operator.Chunk(t.Context(), chunkOf(object))
		require.NoError(t, err)
		require.Equal(t, object.Data, data)
	}
	titles, err := c.Operator.Titles(t.Context())
	require.NoError(t, err)
	require.Len(t, titles, 1)
	require.Equal(t, originapi.Withdrawn, titles[0].State)
	require.NotContains(t, titles[0].Name+host.Load().Fault().Error(), "film", "it may be under embargo")

	c.Publish(origintest.DraftOf("film", film), nil)
	purge(t, c, titles[0].Name)
	c.Await(func() error { return host.Load().Fault() })
	requirePlays(t, c, "film", film)
}

func TestATitleThatIsOnlyNamedLikeOneSetAsideRaisesNoAlarm(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		host := mountedHost(c, 0)
		c.StartAll()
		publish(c, "set-aside-land", 1)
		_, err := c.Operator.Withdraw(t.Context(), "set-aside-land")
		require.NoError(t, err)
		c.AwaitHealed()
		require.NoError(t, host.Load().Fault())
	})
}

// startsOnAnOlderCopy reports whether a lone node serves from a copy of its folder that lacks one change.
func startsOnAnOlderCopy(t *testing.T, change func(*origintest.Cluster, *blobtest.Door)) (starts bool) {
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	publish(c, "film", 1)
	c.Stop(0)
	older := copyOf(t, c, 0)
	c.StartAll()
	change(c, doors[0])
	c.Stop(0)
	doors[0].Hook(func(*http.Request) int { return 0 })
	c.Configs[0].Dir = older
	c.Start(0)
	c.Await(func() error {
		starts = c.Ready(0) == nil
		if starts {
			return nil
		}
		return c.Failure(0, "gone back in time")
	})
	return starts
}

func TestALoneNodeNoticesThatItsFolderLacksItsLastChange(t *testing.T) {
	t.Parallel()
	require.False(t, startsOnAnOlderCopy(t, func(c *origintest.Cluster, _ *blobtest.Door) { publish(c, "later", 2) }))
}

func TestALoneNodeAcknowledgesNothingThatItsBucketRefuses(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	names := []string{"first", "second"}
	publishSmall(c, 1, names...)
	tokens, err := c.Operator.Tokens(t.Context(), trust.RoleAP, names)
	require.NoError(t, err)
	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut {
			return http.StatusForbidden
		}
		return 0
	})
	err = c.Operator.WithdrawEach(t.Context(), names, func(name string, _ originapi.Title) { t.Errorf("%s is acknowledged", name) })
	require.ErrorContains(t, err, "second: the change is in force, and not yet safe")
	requireStates(t, c, map[string]originapi.State{"first": originapi.Withdrawn, "second": originapi.Withdrawn})

	enrolling, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = c.Operator.Enrol(enrolling, c.Authority.Bundle.Public(), tokens[0])
	require.ErrorContains(t, err, "no note of the enrolment")

	doors[0].Hook(func(*http.Request) int { return 0 })
	withdraw(t, c, names...)
	_, err = c.Operator.Enrol(t.Context(), c.Authority.Bundle.Public(), tokens[1])
	require.NoError(t, err)
}

func TestALoneNodeStopsOnceASiteShowsItTheChangeThatItsBucketRefused(t *testing.T) {
	t.Parallel()
	var cluster *origintest.Cluster
	var site *withhold.Holder
	require.True(t, startsOnAnOlderCopy(t, func(c *origintest.Cluster, door *blobtest.Door) {
		door.Hook(func(*http.Request) int { return http.StatusForbidden })
		_, err := c.Operator.Withdraw(t.Context(), "film")
		require.True(t, originapi.IsNotYetSafe(err), "%v", err)
		cluster, site = c, withhold.Open(withhold.Config{Bundle: c.Authority.Bundle})
		require.NoError(t, site.CatchUp(t.Context(), c.Operator))
	}))
	found, err := tryLookUp(t, cluster, "film")
	require.NoError(t, err)
	require.Equal(t, withheld.IsWithdrawn, site.Bars(found.Grant(found.Tracks[0]), found.At))
	require.NoError(t, site.HandBack(t.Context(), cluster.Operator, found.List))
	cluster.Await(func() error { return stoppedFor(cluster, 0, "rolled back") })
}

func TestANodeWhoseLogHasForkedRejoinsAndKeepsItsTitle(t *testing.T) {
	t.Parallel()
	fork{titlesPerTerm: 10}.requireRejoin(t)
}

func TestANodeWhoseForkedLogIsTheLongerRejoinsAndCrashesNoLeader(t *testing.T) {
	t.Parallel()
	fork{lostEdits: 150}.requireRejoin(t)
}

func TestANodeThatRanThroughAForkRejoinsAndCrashesNoLeader(t *testing.T) {
	t.Parallel()
	fork{lostEdits: 150, onlyCutOff: true}.requireRejoin(t)
}

func TestAForkedNodeThatIsLinkedBeforeAnElectionCrashesNoLeader(t *testing.T) {
	t.Parallel()
	fork{lostEdits: 150, meetsElection: true}.requireRejoin(t)
}

func TestEveryNodeStopsOnceOneBringsALaterListThanTheForkHas(t *testing.T) {
	t.Parallel()
	fork{lostEdits: 150, losesARevocation: true}.requireRejoin(t)
}

// A fork lengthens the lost history by some edits, and each term of the other by some titles.
type fork struct {
	lostEdits, titlesPerTerm int
	// onlyCutOff has the node with the lost history run throughout, so that it has no cause to doubt its log.
	onlyCutOff bool
	// meetsElection has the other two start again as it returns.
	meetsElection    bool
	losesARevocation bool
}

func (f fork) requireRejoin(t *testing.T) {
	c := origintest.Start(t, 3, nil)
	c.Stop(0, 1, 2)
	stale := []string{copyOf(t, c, 0), copyOf(t, c, 1)}
	c.StartAll()
	c.Stop(0, 1, 2) // The two histories are to have other terms at one index.
	c.StartAll()
	film := publish(c, "film", 1)
	for i := range f.lostEdits { // None changes the list of what is withheld.
		_, err := c.Operator.Tokens(t.Context(), trust.RoleTablet, []string{fmt.Sprint(i)})
		require.NoError(t, err)
	}
	if f.losesARevocation {
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}))
		awaitStored(c, 2, aim{files: "withheld", text: "stolen"})
	}
	c.AwaitHealed()
	if f.onlyCutOff {
		c.Isolate(2)
	} else {
		c.Stop(2)
	}
	c.Stop(1, 0)

	for node, dir := range stale {
		state := readState(t, dir)
		state["mark"] = readState(t, c.Configs[node].Dir)["mark"] // It is as if its mark had had the time to come so far.
		writeState(t, dir, state)
		c.Configs[node].Dir, c.Configs[node].TrustDisk = dir, true
	}
	c.Start(0, 1)
	c.AwaitReady(0, 1)
	for term := range 4 { // Their log must come to be the newer.
		c.Stop(0, 1)
		c.Configs[0].TrustWord, c.Configs[1].TrustWord = fmt.Sprint(term), fmt.Sprint(term)
		c.Start(0, 1)
		c.AwaitReady(0, 1)
		for i := range f.titlesPerTerm {
			publish(c, fmt.Sprint("other", term, i), 2)
		}
	}
	if f.meetsElection {
		c.Stop(0, 1)
	}
	c.Reconnect()
	if f.losesARevocation {
		c.Start(2)
		for node := range 3 {
			c.Await(func() error { return stoppedFor(c, node, "rolled back") })
		}
		return
	}
	c.StartAll()
	c.Await(func() error {
		titles, err := c.Operator.Titles(t.Context())
		if slices.ContainsFunc(titles, func(entry originapi.Title) bool { return entry.State == originapi.Withdrawn }) {
			return nil
		}
		return errors.Join(err, errors.New("nothing is set aside"))
	})
	c.AwaitHealed()
	require.Len(t, copiesOnDisks(c, film[0]), 3)
}
