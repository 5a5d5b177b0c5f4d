package origin_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

func saveKeeping(t *testing.T, c *origintest.Cluster, dir string, snapshots int) error {
	_, err := backup.Options{Keep: snapshots}.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
	return err
}

func backupHas(t *testing.T, dir string, object title.Object) bool {
	store, err := blob.ReadDisk(filepath.Join(dir, "titles"))
	require.NoError(t, err)
	defer store.Close()
	return store.ReadsAgain(t.Context(), object.Hash)
}

func TestAnOriginThatWentBackWithAllItsTitlesIsNotBackedUpOverItsLaterSelf(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		publish(c, "film", 1)
		c.Stop(0)
		older := copyOf(t, c, 0)
		c.StartAll()
		withdrawFilm(t, c)
		save(t, c, dir)
		c.Stop(0)
		c.Configs[0].Dir = older
		c.StartAll()
		for seed := range uint64(5) { // Its log grows longer than the backup's.
			publish(c, "other", 2+seed)
		}
		require.ErrorContains(t, saveKeeping(t, c, dir, 1), "gone back in time")
	})
}

func TestASnapshotStaysSparedWhenItsVersionNumbersAreGivenAgain(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, weekly, dir := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
		publish(c, "film", 1)
		save(t, c, weekly)
		final := publish(c, "film", 2)
		save(t, c, dir)
		restoreLone(t, c, weekly, "")
		replaced := publish(c, "film", 3)
		publish(c, "film", 4)
		require.NoError(t, saveKeeping(t, c, dir, 1))
		_, err := c.Operator.Purge(t.Context(), "film")
		require.NoError(t, err)
		require.NoError(t, saveKeeping(t, c, dir, 1))
		require.True(t, backupHas(t, dir, final[0]))
		require.False(t, backupHas(t, dir, replaced[0]))
	})
}

func TestABackupIsPrunedBesideASnapshotWhoseManifestItNeverHad(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		old := publish(c, "old", 1)
		save(t, c, dir)
		purge(t, c, "old")
		entry := c.Publish(origintest.Draft("film", 2, 2, 1000))
		manifest, err := c.Operator.Blob(t.Context(), entry.Manifest)
		require.NoError(t, err)
		c.Stop(0)
		flip(t, packs(c, 0), manifest)
		c.StartAll()
		require.ErrorIs(t, saveKeeping(t, c, dir, 2), backup.ErrIncomplete)
		purge(t, c, "film")
		require.NoError(t, saveKeeping(t, c, dir, 2))
		require.False(t, backupHas(t, dir, old[0]))
	})
}

func TestDamageToASnapshotsHeaderIsTakenForDamage(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		save(t, c, dir)
		latest := filepath.Join(dir, backup.Latest)
		for _, field := range []string{"Format", c.Authority.Bundle.Fingerprint()[:4]} {
			data, err := os.ReadFile(latest)
			require.NoError(t, err)
			data[bytes.Index(data, []byte(field))+len(field)] ^= 2
			require.NoError(t, os.WriteFile(latest, data, 0o600))
			_, err = backup.Choose(dir, "", c.Authority.Bundle)
			require.ErrorContains(t, err, "is damaged: to have the newest that is whole")
			require.NoError(t, saveKeeping(t, c, dir, 1))
		}
		restoreLone(t, c, dir, "")
	})
}

func TestPruningKeepsTheGoodOneOfTwoCopies(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		for damaged := range 2 {
			c, dir := origintest.Start(t, 1, nil), t.TempDir()
			old := publish(c, "old", 1)
			save(t, c, dir)
			purge(t, c, "old") // Only a kept snapshot has it now, so no run reads or mends it.
			files, err := filepath.Glob(filepath.Join(dir, "titles", "*.pack"))
			require.NoError(t, err)
			twins := []string{files[len(files)-1], filepath.Join(dir, "titles", "0000000000ff.pack")}
			data, err := os.ReadFile(twins[0])
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(twins[1], data, 0o600))
			flip(t, twins[damaged], old[0].Data[:32])
			require.NoError(t, saveKeeping(t, c, dir, 2))
			require.True(t, backupHas(t, dir, old[0]))
		}
	})
}

func TestNothingIsPrunedUnderARestore(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		old := publish(c, "film", 1)
		save(t, c, dir)
		purge(t, c, "film")
		nightly := func(string) { require.NoError(t, saveKeeping(t, c, dir, 1)) }
		trial := origin.Refounding{Storage: origin.Storage{Dir: t.TempDir()}, Bundle: c.Authority.Bundle, Tell: nightly}
		_, err := trial.Restore(t.Context(), dir, "")
		require.NoError(t, err)
		nightly("")
		require.False(t, backupHas(t, dir, old[0]))
	})
}

func TestARestoreThatMetAReadErrorIsRunAgain(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		objects := publish(c, "film", 1)
		save(t, c, dir)
		files, err := filepath.Glob(filepath.Join(dir, "titles", "*.pack"))
		require.NoError(t, err)
		require.NoError(t, os.Rename(files[0], files[0]+".away"))
		require.NoError(t, os.Symlink(files[0], files[0])) // Nobody can open that.
		c.Stop(0)
		wipe(t, c, 0)
		_, failure := origin.Restore(t.Context(), dir, c.Configs[0].Storage, c.Authority.Bundle)

		require.NoError(t, os.Rename(files[0]+".away", files[0]))
		_, err = origin.Restore(t.Context(), dir, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		require.ErrorContains(t, failure, "run the same restore again")
		c.StartAll()
		requirePlays(t, c, "film", objects)
	})
}

func TestASnapshotIsSparedOnlyIfTheNextEraBeganOnAnEarlierState(t *testing.T) {
	t.Parallel()
	for name, spared := range map[string]int{"behind": 1, "current": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, dir := origintest.New(t, 1), t.TempDir()
			host := mountedHost(c, 0)
			c.StartAll()
			c.Stop(0)
			folders := map[string]string{"behind": copyOf(t, c, 0), "current": c.Configs[0].Dir}
			c.StartAll()
			for _, viewing := range []string{"a month's viewing time", "and some more"} { // The audit log has neither.
				_, err := host.Load().PutBlob(t.Context(), []byte(viewing))
				require.NoError(t, err)
				save(t, c, dir)
			}
			c.Stop(0)
			c.Configs[0].Dir = folders[name]
			_, err := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle}.Salvage(t.Context())
			require.NoError(t, err)
			c.StartAll()
			saved, err := backup.Options{Keep: 1}.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
			require.NoError(t, err)
			require.Len(t, saved.Notes, spared)
			left, err := os.ReadDir(filepath.Join(dir, "snapshots"))
			require.NoError(t, err)
			require.Len(t, left, 1+spared)
		})
	}
}
