package origin_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	publishing "velmora.example/roadside.git/internal/publish"
)

func salvageFirst(t *testing.T, c *origintest.Cluster) error {
	_, err := origin.Salvage(t.Context(), c.Configs[0].Storage, c.Authority.Bundle)
	return err
}

func TestASalvagedFolderJoinsNoClusterThatWasFoundedWithoutIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		objects := publish(c, "film", 1)
		c.AwaitHealed()
		c.Stop(0, 1, 2)
		require.NoError(t, salvageFirst(t, c))
		salvaged := c.Configs[0].Dir
		for i := range c.Configs {
			c.Configs[i].Dir = t.TempDir()
		}
		c.StartAll()
		c.Stop(0)
		c.AwaitReady(1)
		c.Configs[0].Dir = salvaged
		c.Start(0)
		awaitProblem(c, 0, "a restore is waiting")
		require.NoDirExists(t, filepath.Join(salvaged, "etcd"))

		c.Stop(0, 1, 2)
		wipe(t, c, 1)
		wipe(t, c, 2)
		c.StartAll()
		requirePlays(t, c, "film", objects)
	})
}

func TestASalvageReplacesOnlyWhatItsOwnClusterHasStaged(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		objects := publish(c, "film", 1)
		c.Stop(0)
		own := copyOf(t, c, 0)
		require.NoError(t, salvageFirst(t, c))
		staged, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, nodefile.Staged))
		require.NoError(t, err)
		salvageBesideStaged := func() error {
			require.NoError(t, os.WriteFile(filepath.Join(c.Configs[0].Dir, nodefile.Staged), staged, 0o600))
			return salvageFirst(t, c)
		}

		c.Configs[0].Dir = t.TempDir()
		c.StartAll()
		c.Stop(0)
		require.ErrorContains(t, salvageBesideStaged(), "founded without it")
		kept, err := os.ReadFile(filepath.Join(c.Configs[0].Dir, nodefile.Staged))
		require.NoError(t, err)
		require.Equal(t, staged, kept)

		c.Configs[0].Dir = own // As after a salvage that was killed before its last step.
		earlier := filepath.Join(own, "etcd.replaced", "member")
		require.NoError(t, os.MkdirAll(earlier, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(earlier, "log"), nil, 0o600))
		require.NoError(t, salvageBesideStaged())
		require.FileExists(t, filepath.Join(earlier, "log"))
		c.StartAll()
		requirePlays(t, c, "film", objects)
	})
}

func TestASalvageRefusesAnotherClustersKeys(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	objects := publish(c, "film", 1)
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(c.Configs[0].Dir, "withheld"))
		return err
	})
	c.Stop(0)
	_, err := origin.Salvage(t.Context(), c.Configs[0].Storage, origintest.New(t, 1).Authority.Bundle)
	require.ErrorContains(t, err, "this cluster's latest")
	require.NoError(t, salvageFirst(t, c))
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestASalvageOfACopyLeavesAWorkingClusterItsBucket(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.StartAll()
	objects := publish(c, "film", 1)
	c.Stop(0)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: bucket.Door(t).Config}
	c.StartAll()
	for take, cause := range map[bool]string{false: "--take-bucket", true: "still at work"} {
		_, err := origin.Refounding{Storage: copied, Bundle: c.Authority.Bundle, TakeBucket: take}.Salvage(t.Context())
		require.ErrorContains(t, err, cause)
	}
	c.Stop(0)
	c.StartAll()
	requirePlays(t, c, "film", objects)
}

func TestARestoreDropsTheRecordsThatAnEarlierReleaseDidNotKnowToLeaveOut(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		objects := publish(c, "film", 1)
		snapshot := save(t, c, dir).Snapshot
		snapshot.Records = append(snapshot.Records, catalogue.Layout{Era: 1, Nodes: 1}.Record())
		require.NoError(t, backup.WriteSnapshot(filepath.Join(dir, backup.Latest), c.Authority.Bundle, snapshot))
		restoreLone(t, c, dir, "")
		requirePlays(t, c, "film", objects)
	})
}

func TestAFailedRestoreMayTakeItsBucketAgain(t *testing.T) {
	t.Parallel()
	c, dir := origintest.Start(t, 1, nil), t.TempDir()
	objects := publish(c, "film", 1)
	save(t, c, dir)
	c.Stop(0)
	other, _, doors := onBucket(t, 1)
	c.Configs[0].Storage = other.Configs[0].Storage
	restore := func(folder string) error {
		_, err := origin.Restore(t.Context(), dir, origin.Storage{Dir: folder, S3: doors[0].Config}, c.Authority.Bundle)
		return err
	}
	doors[0].Hook(func(r *http.Request) int {
		return map[bool]int{true: http.StatusForbidden}[r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/titles/")]
	})
	require.Error(t, restore(c.Configs[0].Dir))
	doors[0].Hook(func(*http.Request) int { return 0 })
	failed := copyOf(t, c, 0)
	require.NoError(t, restore(c.Configs[0].Dir))
	c.StartAll()
	require.ErrorContains(t, restore(failed), "--take-bucket")
	requirePlays(t, c, "film", objects)
}

func TestAPurgeForgetsAFormerManifestThatIsLost(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir, ctx := origintest.Start(t, 1, nil), t.TempDir(), t.Context()
		clip, err := publishing.ReadHLS(ctx, "film", "../../lab/demo/clip", nil)
		require.NoError(t, err)
		clip.Manifest.Findings = nil
		sent, err := publishing.Send(ctx, c.Operator, clip, 7, nil)
		require.NoError(t, err)
		c.Await(func() error {
			entry, err := c.Operator.Title(ctx, "film")
			if err == nil && entry.Manifest == sent.Manifest {
				return errors.New("not examined yet")
			}
			return err
		})
		save(t, c, dir)
		c.Stop(0)
		wipe(t, c, 0)
		flip(t, filepath.Join(dir, "titles", "*.pack"), sent.Manifest[:])
		_, err = origin.Restore(ctx, dir, c.Configs[0].Storage, c.Authority.Bundle)
		require.ErrorContains(t, err, "purge the title")
		c.StartAll()
		_, err = c.Operator.Purge(ctx, "film")
		require.NoError(t, err)
		require.Len(t, save(t, c, t.TempDir()).Manifests, 1)
		c.AwaitHealed()
	})
}

func TestASalvageOfAnEarlierErasCopyLeavesItsWorkingSuccessorTheBucket(t *testing.T) {
	t.Parallel()
	c, bucket, _ := onBucket(t, 1)
	c.StartAll()
	objects := publish(c, "film", 1)
	c.Stop(0)
	copied := origin.Storage{Dir: copyOf(t, c, 0), S3: bucket.Door(t).Config}
	_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.NoError(t, err)
	c.StartAll()
	_, err = origin.Refounding{Storage: copied, Bundle: c.Authority.Bundle, TakeBucket: true}.Salvage(t.Context())
	require.ErrorContains(t, err, "still at work")
	requirePlays(t, c, "film", objects)
}
