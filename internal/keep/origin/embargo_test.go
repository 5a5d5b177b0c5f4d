package origin_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

func readChunk(t *testing.T, client *originapi.Client, object title.Object, grounds originapi.Grounds) error {
	body, err := client.OpenChunk(t.Context(), chunkOf(object), 0, grounds)
	if err != nil {
		return err
	}
	defer body.Close()
	got, err := io.ReadAll(body)
	return errors.Join(err, chunkOf(object).Verify(got))
}

func readManifest(t *testing.T, client *originapi.Client, manifest title.Hash, grounds originapi.Grounds) error {
	resp, err := client.Do(t.Context(), grounds.Request(originapi.PathBlobs+manifest.String()))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	return errors.Join(err, title.Verify(title.Object{Hash: manifest, Data: got}))
}

func lookUpAsTablet(t *testing.T, c *origintest.Cluster, name string) (originapi.Lookup, originapi.Pass) {
	answer, err := c.Client(c.Authority.Bundle).Lookup(t.Context(), name, "nonce")
	require.NoError(t, err)
	lookup, err := originapi.OpenLookup(c.Authority.Bundle, answer, name, "nonce")
	require.NoError(t, err)
	return lookup, answer
}

// beginView gives what a tablet shows for the chunks of an open title.
func beginView(t *testing.T, c *origintest.Cluster, name string) originapi.Grounds {
	lookup, pass := lookUpAsTablet(t, c, name)
	return originapi.Grounds{Track: lookup.Tracks[0], Pass: pass}
}

// A release is a published version, as a tablet that has learnt all its names would ask for it.
type release struct {
	t        *testing.T
	c        *origintest.Cluster
	manifest title.Hash
	track    chunk.TrackID
	objects  []title.Object
}

func releaseOf(t *testing.T, c *origintest.Cluster, name string, objects []title.Object, licence originapi.Licence) release {
	ctx := t.Context()
	require.NoError(t, c.Operator.Upload(ctx, objects))
	entry, err := c.Operator.Title(ctx, name)
	require.NoError(t, err)
	commit := originapi.Commit{Change: originapi.Change{Name: name, Changes: entry.Changes}, Licence: licence}
	entry, err = c.Operator.CommitOnce(ctx, origintest.DraftOf(name, objects), commit)
	require.NoError(t, err)
	m, err := c.Operator.Manifest(ctx, entry.Manifest)
	require.NoError(t, err)
	return release{t, c, entry.Manifest, m.Tracks[0].ID, objects}
}

func objectsOf(seed uint64) []title.Object {
	_, objects := origintest.Draft("any", seed, 3, 1000)
	return objects
}

func from(day time.Time) originapi.Licence { return originapi.Licence{From: &day} }

var nextYear = time.Now().AddDate(1, 0, 0)

// requireStatus tries every route as a tablet, and as an access point that asks for a viewer.
func (r release) requireStatus(want int) {
	r.t.Helper()
	byHash := originapi.PathChunks + r.objects[0].Hash.String()
	for _, who := range []trust.Dialer{r.c.Authority.Bundle, r.c.Credential(trust.RoleAP, "earlier")} {
		client := r.c.Client(who)
		for _, path := range []string{
			byHash, fmt.Sprint(byHash, "?track=", r.track), originapi.PathBlobs + r.manifest.String(),
			fmt.Sprint(originapi.PathTracks, r.track), fmt.Sprint(originapi.PathTracks, r.track, "/0"), fmt.Sprint(originapi.PathOpen, r.track),
		} {
			resp, err := client.Do(r.t.Context(), originapi.Request{Method: http.MethodGet, Path: path})
			status := wire.Status(err)
			if err == nil {
				status = resp.StatusCode
				resp.Body.Close()
			}
			require.Equal(r.t, want, status, path)
		}
	}
}

func TestAnEmbargoHoldsOnEveryRouteUntilTheFirstDay(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	film := releaseOf(t, c, "film", objectsOf(1), from(nextYear))
	trailer := releaseOf(t, c, "trailer", film.objects[2:], originapi.Licence{})
	film.requireStatus(http.StatusNotFound)
	trailer.requireStatus(http.StatusOK)

	lookup, noPass := lookUpAsTablet(t, c, "film")
	require.Equal(t, originapi.NotYetLicensed, lookup.State)
	require.Zero(t, lookup.Manifest)
	require.Empty(t, lookup.Tracks)
	tablet, other := c.Client(c.Authority.Bundle), beginView(t, c, "trailer")
	for _, grounds := range []originapi.Grounds{other, {Track: film.track, Pass: other.Pass}, {Track: film.track, Pass: noPass}, {Track: film.track, KeepsEmbargoes: true}} {
		require.Equal(t, http.StatusNotFound, wire.Status(readChunk(t, tablet, film.objects[0], grounds)))
	}

	site := c.Client(c.Credential(trust.RoleAP, "site"))
	require.NoError(t, readChunk(t, site, film.objects[0], originapi.Grounds{Track: film.track, KeepsEmbargoes: true}), "it is filled ahead")
	_, err := site.Describe(t.Context(), chunk.ID{Track: film.track})
	require.NoError(t, err)

	releaseOf(t, c, "film", film.objects, from(time.Now()))
	film.requireStatus(http.StatusOK)
}

func TestOnlyAViewThatHadBegunOutlastsItsTitle(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	tablet := c.Client(c.Authority.Bundle)
	for seed, name := range []string{"withdrawn", "ended", "postponed"} {
		film := releaseOf(t, c, name, objectsOf(uint64(seed)), originapi.Licence{})
		view := beginView(t, c, name)
		film.requireStatus(http.StatusOK)
		switch name {
		case "withdrawn":
			_, err := c.Operator.Withdraw(t.Context(), name)
			require.NoError(t, err)
		case "ended":
			releaseOf(t, c, name, film.objects, originapi.Licence{Until: new(time.Now())})
		case "postponed":
			releaseOf(t, c, name, film.objects, from(nextYear))
		}
		film.requireStatus(http.StatusNotFound)
		lookup, _ := lookUpAsTablet(t, c, name)
		require.Zero(t, lookup.Manifest)
		require.NoError(t, readChunk(t, tablet, film.objects[1], view))

		stale, err := originapi.Lookup{State: originapi.Live, Manifest: film.manifest, At: time.Now().Add(-originapi.PassLife).Unix()}.Sign(c.Authority)
		require.NoError(t, err)
		view.Pass = stale
		require.Equal(t, http.StatusNotFound, wire.Status(readChunk(t, tablet, film.objects[1], view)))
	}
}

func TestARepublishOpensNoVersionThatWasNeverOpen(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	roughCut := releaseOf(t, c, "film", objectsOf(1), from(nextYear))
	shown := releaseOf(t, c, "film", objectsOf(2), from(time.Time{}))
	view := beginView(t, c, "film")
	releaseOf(t, c, "film", objectsOf(3), originapi.Licence{})
	roughCut.requireStatus(http.StatusNotFound)
	shown.requireStatus(http.StatusOK)

	next := releaseOf(t, c, "film", objectsOf(4), from(nextYear))
	next.requireStatus(http.StatusNotFound)
	tablet := c.Client(c.Authority.Bundle)
	require.NoError(t, readChunk(t, tablet, shown.objects[0], view))
	view.Track = next.track
	require.Equal(t, http.StatusNotFound, wire.Status(readChunk(t, tablet, next.objects[0], view)))
}

func TestANodeThatIsCutOffTellsNoSiteThatATitleIsOpen(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 3, nil)
	film := releaseOf(t, c, "film", objectsOf(1), originapi.Licence{})
	site := c.Client(c.Credential(trust.RoleAP, "site"), 0)
	_, given, err := site.OpenTracks(t.Context(), film.track, nil)
	require.NoError(t, err)
	found, err := tryLookUp(t, c, "film")
	require.NoError(t, err)
	require.Equal(t, found.List, given)
	c.Isolate(0)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, _, err := site.OpenTracks(ctx, film.track, nil)
		return err != nil
	}, origintest.Patience, 100*time.Millisecond)
}

// purgeBesideALostManifest gives a purged chunk that the sweep can't delete, since the saved tracks are lost too.
func purgeBesideALostManifest(t *testing.T) (*origintest.Cluster, title.Object) {
	c := origintest.Start(t, 1, nil)
	publish(c, "lost", 1)
	purged := publish(c, "purged", 2)
	stopAndLoseManifest(t, c, "lost")
	require.NoError(t, os.RemoveAll(filepath.Join(c.Configs[0].Dir, origin.OutlinesName)))
	c.StartAll()
	purge(t, c, "purged")
	return c, purged[0]
}

func TestAPurgedChunkIsRefusedThoughALostManifestKeepsItOnTheDisk(t *testing.T) {
	t.Parallel()
	c, purged := purgeBesideALostManifest(t)
	for _, who := range []trust.Dialer{c.Authority.Bundle, c.Credential(trust.RoleAP, "site")} {
		require.Equal(t, http.StatusNotFound, wire.Status(readChunk(t, c.Client(who), purged, originapi.Grounds{KeepsEmbargoes: true})))
	}
	require.Eventually(t, func() bool {
		_, err := c.Operator.Chunk(t.Context(), chunkOf(purged))
		return isWithheld(err)
	}, origintest.Patience, 50*time.Millisecond)
}

func TestALookUpNamesTheOldestVersionThatIsNotPurged(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	oldestAfterPublishing := func(seed uint64) uint64 {
		c.Publish(origintest.Draft("film", seed, 1, 10))
		lookup, _ := lookUpAsTablet(t, c, "film")
		return lookup.Oldest
	}
	for seed := range uint64(3) {
		require.EqualValues(t, 1, oldestAfterPublishing(seed))
	}
	_, err := c.Operator.Purge(t.Context(), "film")
	require.NoError(t, err)
	require.EqualValues(t, 3, oldestAfterPublishing(3))
	purge(t, c, "film")
	require.EqualValues(t, 5, oldestAfterPublishing(4))
}

func TestALookUpTellsAPurgeSinceARestoreFromOneBeforeIt(t *testing.T) {
	t.Parallel()
	c, dir := origintest.Start(t, 1, nil), t.TempDir()
	isPurgedInEra := func(name string) bool {
		lookup, _ := lookUpAsTablet(t, c, name)
		return lookup.PurgedInEra
	}
	publish(c, "early", 1)
	publish(c, "late", 2)
	purge(t, c, "early")
	save(t, c, dir)
	restoreLone(t, c, dir, "")
	purge(t, c, "late")
	require.False(t, isPurgedInEra("early"))
	require.True(t, isPurgedInEra("late"))
	save(t, c, dir)
	restoreLone(t, c, dir, "")
	require.False(t, isPurgedInEra("late"))
}
