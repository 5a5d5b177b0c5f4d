package origin_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

// reopen gives up the access points that a restored origin waits for.
func reopen(c *origintest.Cluster) {
	c.Await(func() error {
		_, err := c.Operator.Reopen(context.Background())
		return err
	})
}

// A listSite is the part of an access point that keeps the list.
type listSite struct {
	*withhold.Holder
	t      *testing.T
	origin *originapi.Client
}

func enrolListSite(t *testing.T, c *origintest.Cluster, name string) listSite {
	tokens, err := c.Operator.Tokens(t.Context(), trust.RoleAP, []string{name})
	require.NoError(t, err)
	credential, err := c.Operator.Enrol(t.Context(), c.Authority.Bundle.Public(), tokens[0])
	require.NoError(t, err)
	return listSite{withhold.Open(withhold.Config{Bundle: c.Authority.Bundle}), t, c.Client(credential)}
}

// meet does what the agent does with an origin's news.
func (s listSite) meet() {
	for range 2 {
		require.NoError(s.t, s.CatchUp(s.t.Context(), s.origin))
		require.NoError(s.t, s.HandBack(s.t.Context(), s.origin, s.Version()))
	}
	require.False(s.t, s.Owes(s.Version()), "the origin's list covers all that was handed back")
}

func restoreInPlace(t *testing.T, c *origintest.Cluster, saved string) {
	c.Stop(0)
	c.Configs[0].Dir = t.TempDir()
	// The command keeps such a note beside the keys. Without it, two backups that are restored in one second share an era.
	lastEra := backup.EraNote(filepath.Join(filepath.Dir(c.Configs[0].Dir), "era"))
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, LastEra: lastEra}.Restore(t.Context(), saved, "")
	require.NoError(t, err)
	c.StartAll()
}

func tryLookUp(t *testing.T, c *origintest.Cluster, name string) (originapi.Lookup, error) {
	answer, err := c.Client(c.Authority.Bundle, 0).Lookup(t.Context(), name, "nonce")
	if err != nil {
		return originapi.Lookup{}, err
	}
	return originapi.OpenLookup(c.Authority.Bundle, answer, name, "nonce")
}

func requireStates(t *testing.T, c *origintest.Cluster, want map[string]originapi.State) {
	t.Helper()
	for name, state := range want {
		found, err := tryLookUp(t, c, name)
		require.NoError(t, err)
		require.Equal(t, state, found.State, name)
	}
}

// redate publishes a title's content again, with some dates.
func redate(t *testing.T, c *origintest.Cluster, name string, seed uint64, dates originapi.Licence) {
	entry, err := c.Operator.Title(t.Context(), name)
	require.NoError(t, err)
	draft, objects := origintest.Draft(name, seed, 3, 2000)
	require.NoError(t, c.Operator.Upload(t.Context(), objects))
	_, err = c.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: name, Changes: entry.Changes}, Licence: dates, Forecast: 1})
	require.NoError(t, err)
}

func publishSmall(c *origintest.Cluster, seed uint64, names ...string) {
	for _, name := range names {
		c.Publish(origintest.Draft(name, seed, 3, 2000))
	}
}

func withdraw(t *testing.T, c *origintest.Cluster, names ...string) {
	require.NoError(t, c.Operator.WithdrawEach(t.Context(), names, func(string, originapi.Title) {}))
}

func TestARestoredOriginOpensNothingUntilMostSitesHaveHandedBackTheirLists(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		sites := []listSite{enrolListSite(t, c, "a"), enrolListSite(t, c, "b"), enrolListSite(t, c, "c")}
		publishSmall(c, 1, "purged", "withdrawn", "postponed", "ended", "back again", "recut", "replaced", "untouched")
		begun := beginView(t, c, "untouched")
		save(t, c, saved)
		purge(t, c, "purged")
		withdraw(t, c, "withdrawn", "back again", "recut")
		redate(t, c, "postponed", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
		redate(t, c, "ended", 1, originapi.Licence{Until: new(time.Now().Add(-time.Hour))})
		sites[0].meet()
		publishSmall(c, 1, "back again")
		publishSmall(c, 2, "recut", "replaced", "lost")
		withdraw(t, c, "lost")
		sites[0].meet()

		restoreInPlace(t, c, saved)
		_, objects := origintest.Draft("untouched", 1, 3, 2000)
		tablet := c.Client(c.Authority.Bundle, 0)
		for _, site := range sites[:2] {
			_, err := tryLookUp(t, c, "untouched")
			require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
			require.ErrorContains(t, err, "restored")
			require.Error(t, readChunk(t, tablet, objects[0], originapi.Grounds{}))
			require.NoError(t, readChunk(t, tablet, objects[0], begun), "a view that has begun goes on")
			site.meet()
		}
		want := map[string]originapi.State{
			"purged": originapi.Withdrawn, "withdrawn": originapi.Withdrawn, "postponed": originapi.NotYetLicensed, "ended": originapi.NoLongerLicensed,
			"recut": originapi.Withdrawn, "back again": originapi.Live, "replaced": originapi.Live, "untouched": originapi.Live,
		}
		requireStates(t, c, want)
		requireHeld(t, c, heldAs{"purged": originapi.HeldTakenDown, "withdrawn": originapi.HeldTakenDown, "recut": originapi.HeldRecalled})

		// The operator's later word stands, whoever brings the earlier one again.
		publishSmall(c, 1, "withdrawn", "purged")
		sites[2].meet()
		want["withdrawn"], want["purged"] = originapi.Live, originapi.Live
		c.Stop(0)
		c.StartAll()
		requireStates(t, c, want)
	})
}

func TestWhatASiteBringsAfterItWasGivenUpStillHolds(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "late")
		publishSmall(c, 1, "film")
		save(t, c, saved)
		purge(t, c, "film")
		publishSmall(c, 2, "film", "lost")
		purge(t, c, "lost")
		site.meet()

		restoreInPlace(t, c, saved)
		givenUp, err := c.Operator.Reopen(t.Context())
		require.NoError(t, err)
		require.Equal(t, originapi.Awaited{Sites: []string{"late"}, Needed: 1}, givenUp)
		early, err := tryLookUp(t, c, "film")
		require.NoError(t, err)
		require.True(t, site.Ends(early.Grant(early.Tracks[0])), "the site goes by what it knows")
		site.meet()
		requireHeld(t, c, heldAs{"film": originapi.HeldRecalled})

		// The number of a lost version would give the same content the same tracks.
		publishSmall(c, 2, "lost")
		again, err := tryLookUp(t, c, "lost")
		require.NoError(t, err)
		site.meet()
		require.Equal(t, withheld.Open, site.Bars(again.Grant(again.Tracks[0]), again.At))
	})
}

func TestAVersionThatARestoreLostComesBackWithItsDates(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		site := enrolListSite(t, c, "quay")
		save(t, c, saved)
		publishSmall(c, 1, "premiere", "ended", "released")
		redate(t, c, "premiere", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
		redate(t, c, "released", 1, originapi.Licence{From: new(time.Now().Add(time.Hour))})
		redate(t, c, "ended", 1, originapi.Licence{Until: new(time.Now().Add(-time.Hour))})
		site.meet()

		restoreInPlace(t, c, saved)
		site.meet()
		publishSmall(c, 1, "premiere", "ended")
		redate(t, c, "released", 1, originapi.Licence{From: new(time.Time)})
		requireStates(t, c, map[string]originapi.State{"premiere": originapi.NotYetLicensed, "ended": originapi.NoLongerLicensed, "released": originapi.Live})

		redate(t, c, "premiere", 1, originapi.Licence{From: new(time.Time)})
		publishSmall(c, 1, "premiere", "released")
		requireStates(t, c, map[string]originapi.State{"premiere": originapi.Live, "released": originapi.Live})
	})
}

func TestASalvagedOriginWaitsForItsSitesToo(t *testing.T) {
	t.Parallel()
	c, earlier := origintest.Start(t, 1, nil), t.TempDir()
	site := enrolListSite(t, c, "quay")
	publishSmall(c, 1, "film")
	c.Stop(0)
	require.NoError(t, os.CopyFS(earlier, os.DirFS(c.Configs[0].Dir)))
	c.StartAll()
	withdraw(t, c, "film")
	site.meet()

	// The folder is put back, and the node has nobody to ask.
	c.Stop(0)
	c.Configs[0].Dir = earlier
	c.StartAll()
	before, err := tryLookUp(t, c, "film")
	require.NoError(t, err)
	require.True(t, site.Owes(before.List))
	require.NoError(t, site.HandBack(t.Context(), site.origin, before.List))
	for range 2 {
		c.Await(func() error { return stoppedFor(c, 0, "rolled back") })
		_, err = tryLookUp(t, c, "film")
		require.Error(t, err)
		c.Stop(0)
		c.Start(0)
	}

	c.Stop(0)
	_, err = origin.Salvage(t.Context(), c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	c.StartAll()
	_, err = tryLookUp(t, c, "film")
	require.ErrorContains(t, err, "restored")
	site.meet()
	requireStates(t, c, map[string]originapi.State{"film": originapi.Withdrawn})
}

func stoppedFor(c *origintest.Cluster, node int, cause string) error {
	err := c.Ready(node)
	switch {
	case err == nil:
		return os.ErrExist
	case strings.Contains(err.Error(), cause):
		return nil
	}
	return err
}

func TestTheListNamesNoTitleAndARefusalCarriesItsEntry(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		save(t, c, saved)
		restoreInPlace(t, c, saved)
		draft, objects := origintest.Draft("secret premiere", 1, 3, 2000)
		require.NoError(t, c.Operator.Upload(t.Context(), objects))
		dates := originapi.Licence{From: new(time.Now().Add(time.Hour))}
		_, err := c.Operator.CommitOnce(t.Context(), draft, originapi.Commit{Change: originapi.Change{Name: draft.Name}, Licence: dates})
		require.NoError(t, err)
		_, err = c.Operator.Purge(t.Context(), draft.Name)
		require.NoError(t, err)

		stolen := c.Credential(trust.RoleTablet, "stolen")
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}))
		_, err = c.Client(stolen).Lookup(t.Context(), "film", "nonce")
		tablet := withhold.Open(withhold.Config{Bundle: c.Authority.Bundle})
		require.NoError(t, tablet.Hear(wire.ProofIn(err)))
		require.True(t, tablet.Revokes(stolen.Identity))

		require.NoError(t, tablet.CatchUp(t.Context(), c.Operator))
		for _, part := range tablet.After(withheld.Version{}) {
			require.NotContains(t, string(part), "premiere")
		}
		guess := withheld.Grant{Title: withheld.MarkOf(draft.Name)}
		require.False(t, tablet.Ends(guess), "the list confirms a guess at the name")
	})
}

func TestANodeOfAnEarlierReleaseKeepsItsRevocationsFromTheFirstMoment(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		list := trust.RevocationList{Version: trust.ListVersion{Era: 1, Revision: 5}, Only: map[string]string{"operator/gone": ""}}
		saved, err := wire.CBOR.Marshal(c.Authority.Seal(list))
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(c.Configs[0].Dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, "revocations"), saved, 0o600))
		c.Start(0)
		_, err = c.Client(c.Credential(trust.RoleOperator, "gone"), 0).Nodes(t.Context())
		require.ErrorContains(t, err, "can't check the credential")
		c.StartAll()
		_, err = c.Client(c.Credential(trust.RoleOperator, "gone"), 0).Nodes(t.Context())
		require.ErrorContains(t, err, "is revoked")
	})
}
