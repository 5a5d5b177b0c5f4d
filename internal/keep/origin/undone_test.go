package origin_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestARestoreOfACopiedBackupNamesAnEmbargoThatEndedBeforeTheCopy(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		opening := time.Now().Add(50 * time.Second).Truncate(time.Second)
		releaseOf(t, c, "premiere", objectsOf(1), from(opening))
		save(t, c, dir)
		copied := opening.Add(5 * time.Second)
		require.NoError(t, os.Chtimes(filepath.Join(dir, backup.Latest), copied, copied))
		told := restoreLone(t, c, dir, "")
		require.Contains(t, told, `"premiere"`)
		require.NotContains(t, told, copied.UTC().Format(time.RFC3339))
	})
}
