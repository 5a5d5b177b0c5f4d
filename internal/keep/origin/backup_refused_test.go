package origin_test

import (
	"io"
	"math"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

var impatient = backup.Options{Patience: time.Millisecond}

func backupAgeAt(t *testing.T, c *origintest.Cluster, node int) float64 {
	return gaugeAt(t, c, node, "roadside_origin_backup_age_seconds")
}

func gaugeAt(t *testing.T, c *origintest.Cluster, node int, series string) float64 {
	client := c.Client(c.Credential(trust.RoleMonitor, "prometheus"), node)
	answer, err := client.Do(t.Context(), originapi.Request{Method: http.MethodGet, Path: originapi.PathMetrics})
	require.NoError(t, err)
	defer answer.Body.Close()
	scrape, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	found := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)`).FindSubmatch(scrape)
	require.NotNil(t, found)
	age, err := strconv.ParseFloat(string(found[1]), 64)
	require.NoError(t, err)
	return age
}

func TestEveryNodeGivesTheAgeOfTheLastWholeBackup(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		const day = 24 * time.Hour
		c, saved := origintest.Start(t, 3, nil), t.TempDir()
		publish(c, "film", 1)
		awaitAge := func(nodes int, least, most time.Duration) {
			for node := range nodes {
				require.Eventually(t, func() bool {
					age := backupAgeAt(t, c, node)
					return age >= least.Seconds() && age < most.Seconds()
				}, origintest.Patience, packPause)
			}
		}
		require.True(t, math.IsInf(backupAgeAt(t, c, 0), 1))
		require.NoError(t, c.Operator.NoteBackup(t.Context(), "", time.Now().Add(-2*day)))
		awaitAge(3, 2*day-time.Minute, 3*day)
		save(t, c, saved)
		watched, err := c.Operator.Backups(t.Context())
		require.NoError(t, err)
		require.NoError(t, c.Operator.NoteBackup(t.Context(), watched[0].Folder, time.Now().Add(-day)), "a slower one ends later")
		awaitAge(3, 0, time.Hour)
		require.Error(t, c.Operator.NoteBackup(t.Context(), "", time.Now().Add(day)))

		save(t, c, saved)
		c.Stop(0, 1, 2)
		for i := range c.Configs {
			c.Configs[i].Dir = t.TempDir()
		}
		_, err = origin.Restore(t.Context(), saved, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.StartAll()
		require.True(t, math.IsInf(backupAgeAt(t, c, 0), 1), "a restored origin has had none")
	})
}

func TestABackupThatGoesOnDoesNotHideOneThatHasStopped(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, near, far, ctx := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir(), t.Context()
		publish(c, "film", 1)
		save(t, c, far)
		watched, err := c.Operator.Backups(ctx)
		require.NoError(t, err)
		require.Len(t, watched, 1)
		require.Contains(t, watched[0].Folder, far)
		time.Sleep(time.Minute)
		save(t, c, near)
		require.GreaterOrEqual(t, backupAgeAt(t, c, 0), 60.0)
		require.GreaterOrEqual(t, gaugeAt(t, c, 0, `roadside_origin_backup_folder_age_seconds{folder="`+watched[0].Folder+`"}`), 60.0)

		awaitFresh := func(want bool) {
			require.Eventually(t, func() bool { return backupAgeAt(t, c, 0) < 60 == want }, origintest.Patience, packPause)
		}
		require.NoError(t, c.Operator.ForgetBackup(ctx, watched[0].Folder))
		awaitFresh(true)
		require.ErrorContains(t, c.Operator.ForgetBackup(ctx, watched[0].Folder), "no backup named")
		require.ErrorContains(t, c.Operator.WatchBackup(ctx, "two\nlines"), "control characters")
		require.NoError(t, c.Operator.WatchBackup(ctx, "one whose runs all fail"))
		awaitFresh(false)
	})
}

func TestABackupSavesAllButALooseObjectThatTheBucketRefuses(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"chunk", "manifest", "blob"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c, bucket, doors := onBucket(t, 1)
			c.Configs[0].PackPause = time.Hour
			host, saved := mountedHost(c, 0), t.TempDir()
			c.StartAll()
			film := publish(c, "film", 1)
			publish(c, "other", 2)
			entry, err := c.Operator.Title(t.Context(), "film")
			require.NoError(t, err)
			digest, err := host.Load().PutBlob(t.Context(), []byte("a placement"))
			require.NoError(t, err)
			refused := map[string]title.Hash{"chunk": film[1].Hash, "manifest": entry.Manifest, "blob": digest}[kind]
			keys := slices.DeleteFunc(bucket.Keys(""), func(key string) bool { return !strings.Contains(key, refused.String()) })
			require.Len(t, keys, 1)
			refuseReadsOf(doors[0], keys...)
			c.Stop(0) // Its memory has some of them.
			c.StartAll()

			snapshot, err := impatient.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
			require.ErrorIs(t, err, backup.ErrIncomplete)
			require.ErrorContains(t, err, kind)
			require.Len(t, snapshot.Manifests, 2)
			require.True(t, math.IsInf(backupAgeAt(t, c, 0), 1), "it does not count as whole")
			_, err = origin.Restore(t.Context(), saved, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
			require.ErrorIs(t, err, backup.ErrIncomplete)
			require.NotContains(t, err.Error(), "other")

			refuseReadsOf(doors[0])
			c.AwaitHealed()
			save(t, c, saved)
			_, err = origin.Restore(t.Context(), saved, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
			require.NoError(t, err)
		})
	}
}

func TestABucketThatRefusesAllLeavesNoHollowSnapshot(t *testing.T) {
	t.Parallel()
	for _, refused := range []string{"every key", "every chunk"} {
		t.Run(refused, func(t *testing.T) {
			t.Parallel()
			c, bucket, doors := onBucket(t, 1)
			c.Configs[0].PackPause = time.Hour
			c.StartAll()
			chunks, saved := map[string]int{"every key": 3, "every chunk": 70}[refused], t.TempDir()
			draft, film := origintest.Draft("film", 1, chunks, 100)
			c.Publish(draft, film)
			c.AwaitHealed()
			refuseReadsOf(doors[0], slices.DeleteFunc(bucket.Keys(""), func(key string) bool {
				isChunk := slices.ContainsFunc(film, func(o title.Object) bool { return strings.Contains(key, o.Hash.String()) })
				return !isChunk && refused == "every chunk"
			})...)
			_, err := impatient.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
			require.Error(t, err)
			require.NotErrorIs(t, err, backup.ErrIncomplete)
			require.NoFileExists(t, filepath.Join(saved, backup.Latest))
		})
	}
}

func TestManyRefusedObjectsKeepNoSoundTitleOutOfABackup(t *testing.T) {
	t.Parallel()
	c, bucket, doors := onBucket(t, 1)
	c.Configs[0].PackPause = time.Hour
	c.StartAll()
	draft, film := origintest.Draft("film", 1, 70, 100)
	c.Publish(draft, film)
	publish(c, "other", 2)
	c.AwaitHealed()
	var refused []string
	for _, object := range film {
		refused = append(refused, slices.DeleteFunc(bucket.Keys(""), func(key string) bool { return !strings.Contains(key, object.Hash.String()) })...)
	}
	refuseReadsOf(doors[0], refused...)
	saved := t.TempDir()
	_, err := impatient.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	_, err = origin.Restore(t.Context(), saved, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
	require.ErrorContains(t, err, `70 chunks of "film"`)
	require.NotContains(t, err.Error(), "other")
}
