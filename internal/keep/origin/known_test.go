//go:build linux

package origin_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// happens reports whether something comes true within a span that is longer than an election.
func happens(condition func() bool) bool {
	for giveUp := time.Now().Add(3 * time.Second); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		if condition() {
			return true
		}
	}
	return false
}

// journal/origin-rollback.md shows that no rule allows both this and a restart beside a node that is down.
func TestKnownIssueTheThirdCannotReplaceAPartner(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var paired pairings
	for node := range 2 {
		c.Configs[node].Log = slog.New(slog.NewTextHandler(&paired, nil))
	}
	c.StartAll()
	c.Isolate(2)
	paired.await(t, 2)
	c.Isolate(1)
	c.Stop(1)
	c.Reconnect()
	awaitProblem(c, 0, "waiting for [origin2], to end the pair")
	ready := happens(func() bool { return c.Ready(0) == nil })
	known.Bug(t, ready, "two sound nodes of three take no writes: %v", c.Ready(0))
}

func TestKnownIssueACopyOfABackupRestoresToALowerEra(t *testing.T) {
	t.Parallel()
	c, dir, copied := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
	save(t, c, dir)
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	const byAFastClock = 4_000_000_000
	require.NoError(t, backup.NoteRestore(dir, byAFastClock))
	era, err := origin.Restore(t.Context(), copied, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
	require.NoError(t, err)
	known.Bug(t, era > byAFastClock, "the second restore has era %d, after %d", era, uint32(byAFastClock))
}

func TestKnownIssueALostManifestHoldsUpPurges(t *testing.T) {
	t.Parallel()
	c, purged := purgeBesideALostManifest(t)
	isFreed := func() bool { return len(copiesOnDisks(c, purged)) == 0 }
	freed := happens(isFreed)
	publish(c, "lost", 1)
	require.Eventually(t, isFreed, origintest.Patience, 50*time.Millisecond)
	known.Bug(t, freed, "a purge frees nothing until another title's lost manifest is published again")
}

// Node 0 stops while it still hears both others, as it does when node 1 is told to stop at the same time.
func TestKnownIssueANodeThatStopsBesideAStoppingOneMakesNoPair(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	c.Stop(0)
	c.Stop(1)
	c.Start(0)
	ready := false
	for until := time.Now().Add(15 * time.Second); !ready && time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		ready = c.Ready(0) == nil
	}
	known.Bug(t, ready, "two sound nodes are up, and have no majority")
}

func TestKnownIssueAManifestOnAnAbsentNodeHoldsUpTheCatalogue(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	host := mountedHost(c, 0)
	c.StartAll()
	publish(c, "film", 1)
	publish(c, "other", 2)
	c.AwaitHealed()
	entry, err := c.Operator.Title(t.Context(), "film")
	require.NoError(t, err)
	manifest, err := c.Operator.Blob(t.Context(), entry.Manifest)
	require.NoError(t, err)
	c.Stop(2)
	c.Stop(0)
	for node := range 2 {
		flip(t, packs(c, node), manifest)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[0].Dir, origin.OutlinesName)))
	c.Start(0)
	c.AwaitReady(0)
	list := func() error {
		_, _, err := host.Load().Catalogue(t.Context())
		return err
	}
	listed := happens(func() bool { return list() == nil })
	known.Bug(t, listed, "no title is listed: %v", list())
	c.Start(2)
	c.Await(list)
}

// It looks the same as one from "credentials issue", or as one whose record a restore has lost.
func TestKnownIssueAnOperatorWhomReleaseSixEnrolledAtAnotherClusterIsLetIn(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		publishSmall(c, 1, "film")
		var ana person
		atAPilot(t, c, func() { ana = enrolPerson(t, c, trust.RoleOperator, "ana") })
		ana.unname(t, c)
		_, err := ana.client(t, c).Withdraw(t.Context(), "film")
		known.Bug(t, err != nil, "she has withdrawn a film of the cluster in service")
	})
}

func TestKnownIssueALostTitlesLastDayLeavesTheListWithItsPurge(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, records, _ := withFaultyCatalogue(t)
		site, saved := enrolListSite(t, c, "quay"), t.TempDir()
		save(t, c, saved)
		redate(t, c, "film", 1, originapi.Licence{Until: new(time.Now().Add(time.Hour))})
		purge(t, c, "film")
		require.NoError(t, records.Sync(t.Context()))
		records.Present = func() (earliest, latest time.Time) {
			return time.Now().Add(48 * time.Hour), time.Now().Add(48 * time.Hour)
		}
		require.NoError(t, records.Withheld.ForgetOldPurges(t.Context(), 0))
		site.meet()

		restoreInPlace(t, c, saved)
		site.meet()
		entry := c.Publish(origintest.Draft("film", 1, 3, 2000))
		known.Bug(t, !entry.Until.IsZero(), "the title is published again with no last day")
	})
}
