package origin_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func save(t *testing.T, c *origintest.Cluster, dir string) backup.Snapshot {
	saved, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
	require.NoError(t, err)
	return saved
}

// restoreLone replaces a lone node by a backup's snapshot, and gives what the operator was told.
func restoreLone(t *testing.T, c *origintest.Cluster, dir, snapshot string) (told string) {
	c.Stop(0)
	wipe(t, c, 0)
	c.EmptyEtcd()
	r := origin.Refounding{Storage: c.Configs[0].Storage, Bundle: c.Authority.Bundle, Tell: func(line string) { told += line + "\n" }}
	_, err := r.Restore(t.Context(), dir, snapshot)
	require.NoError(t, err)
	_, err = r.Restore(t.Context(), dir, snapshot)
	require.ErrorContains(t, err, "restore into a new folder")
	c.StartAll()
	return told
}

func TestAnOriginOnAnEmptyDiskIsNotBackedUpOverTheLostOne(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		objects := publish(c, "film", 1)
		save(t, c, dir)
		c.Stop(0)
		wipe(t, c, 0)
		c.StartAll()
		_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, dir)
		require.ErrorContains(t, err, "the backup of another origin")
		restoreLone(t, c, dir, "")
		requirePlays(t, c, "film", objects)
	})
}

func TestABackupKeepsTheSnapshotThatHasWhatARestoreUndid(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, weekly, nightly := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
		publish(c, "early", 1)
		publish(c, "purged", 2)
		save(t, c, weekly)
		late := publish(c, "late", 3)
		save(t, c, nightly)
		require.NoError(t, os.RemoveAll(filepath.Join(nightly, "snapshots"))) // An earlier release kept none.
		restoreLone(t, c, weekly, "")
		purge(t, c, "purged")
		require.Len(t, save(t, c, nightly).Notes, 1)
		require.Empty(t, save(t, c, nightly).Notes)

		told := restoreLone(t, c, nightly, "")
		require.Contains(t, told, `holds ["late"], which this one lacks`)
		_, fuller, _ := strings.Cut(strings.TrimSpace(told), "--snapshot ")
		restoreLone(t, c, nightly, fuller)
		requirePlays(t, c, "late", late)
	})
}

func TestRestoreNamesEveryTitleThatHasLostSomething(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		const titles = 25
		for i := range titles {
			c.Publish(origintest.Draft(fmt.Sprint("film", i), uint64(i), 1, 100))
		}
		save(t, c, dir)
		require.NoError(t, os.RemoveAll(filepath.Join(dir, "titles")))
		_, err := origin.Restore(t.Context(), dir, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
		require.ErrorIs(t, err, backup.ErrIncomplete)
		for i := range titles {
			require.ErrorContains(t, err, fmt.Sprintf(`of "film%d": publish it again`, i))
		}
	})
}

func TestARestoreIsLaterThanTheLastOrNamesTheClock(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		save(t, c, dir)
		restore := func() (uint32, error) {
			return origin.Restore(t.Context(), dir, origin.Storage{Dir: t.TempDir()}, c.Authority.Bundle)
		}
		const byAFastClock = 4_000_000_000
		require.NoError(t, backup.NoteRestore(dir, byAFastClock))
		for later := range uint32(2) {
			era, err := restore()
			require.NoError(t, err)
			require.Equal(t, byAFastClock+1+later, era)
		}
		require.NoError(t, os.Chtimes(filepath.Join(dir, backup.Latest), time.Time{}, time.Now().Add(time.Hour)))
		_, err := restore()
		require.ErrorContains(t, err, "clock")
	})
}

func TestEveryNewEraIsLaterThanTheLastThatWasBegunWithTheSameKeys(t *testing.T) {
	t.Parallel()
	c, dir, copied := origintest.Start(t, 1, nil), t.TempDir(), t.TempDir()
	save(t, c, dir)
	c.Stop(0)
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	const byAFastClock = 4_000_000_000
	require.NoError(t, backup.NoteRestore(dir, byAFastClock))
	r := origin.Refounding{Bundle: c.Authority.Bundle, LastEra: backup.EraNote(filepath.Join(t.TempDir(), "era"))}
	for later, from := range []string{dir, copied} {
		r.Dir = t.TempDir()
		era, err := r.Restore(t.Context(), from, "")
		require.NoError(t, err)
		require.EqualValues(t, byAFastClock+1+later, era)
	}
	r.Storage = c.Configs[0].Storage
	era, err := r.Salvage(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, byAFastClock+3, era)
}

// A waitingOnce is a sync.Once whose other callers let the virtual clock run.
type waitingOnce struct {
	mu     pause.Lock
	isDone bool
}

func (o *waitingOnce) Do(f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.isDone {
		o.isDone = true
		f()
	}
}

func TestABackupOutlastsAPurge(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		var once waitingOnce
		c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasPrefix(r.URL.Path, originapi.PathBlobs) {
					once.Do(func() {
						purge(t, c, "purged")
						c.AwaitReady(0) // Until its mirror has caught up, the node still gives the manifest.
					})
				}
				next.ServeHTTP(w, r)
			})
		}
		c.StartAll()
		publish(c, "kept", 1)
		publish(c, "purged", 2)
		require.Len(t, save(t, c, t.TempDir()).Manifests, 1)
	})
}

func TestARestoreNeedsToWriteNothingInTheBackup(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		objects := publish(c, "film", 1)
		save(t, c, dir)
		for _, name := range []string{"lock", "restored"} { // Not even root can write a file where there is a folder.
			require.NoError(t, os.RemoveAll(filepath.Join(dir, name)))
			require.NoError(t, os.Mkdir(filepath.Join(dir, name), 0o700))
		}
		partial := filepath.Join(dir, "titles", "1.partial")
		require.NoError(t, os.WriteFile(partial, nil, 0o600))
		restoreLone(t, c, dir, "")
		requirePlays(t, c, "film", objects)
		require.FileExists(t, partial)
	})
}

func TestABackupWaitsForASlowSnapshot(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == originapi.PathBackup {
					time.Sleep(3 * time.Second)
				}
				next.ServeHTTP(w, r)
			})
		}
		c.StartAll()
		// With two addresses, an ordinary read gets 2 s.
		_, err := backup.Save(t.Context(), c.Client(c.Credential(trust.RoleOperator, "test"), 0, 0), c.Authority.Bundle, t.TempDir())
		require.NoError(t, err)
	})
}
