package cut

import (
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAJobThatHangsIsEnded(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "mkfifo", filepath.Join(dir, "film")).Run())
	ctx, quiet, stop := watchSilence(t.Context(), 200*time.Millisecond)
	defer stop()
	err := job{program: "ffprobe", arguments: input("film")}.runWatched(ctx, dir, quiet)
	require.ErrorContains(t, err, "no progress")
}

func TestAJobMayTakeAsLongAsItSpeaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, quiet, stop := watchSilence(t.Context(), mostSilence)
		defer stop()
		for range 100 {
			time.Sleep(mostSilence * 9 / 10)
			quiet.heard()
		}
		require.NoError(t, ctx.Err())
		time.Sleep(mostSilence * 11 / 10)
		require.Error(t, ctx.Err())
	})
}
