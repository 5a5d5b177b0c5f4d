package tablet

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/publish"
)

func TestKnownIssueALadderOfReleaseSixThatNeedsEarlierSetsIsGarbled(t *testing.T) {
	dir := form{parts: []string{"crf=12", "crf=18"}, setsOnce: true}.pack(t, "fmp4", 2)
	inVirtualTime(t, func(t *testing.T) {
		w := newTown(t)
		film, err := publish.ReadHLS(t.Context(), "film", dir, nil)
		require.NoError(t, err)
		publish.DeclareLadder(film.Manifest) // as that release found it
		w.publish(film)
		stream, _ := w.playZigzag(film.Manifest, film.Manifest.Ladders()[0])
		require.NoError(t, os.WriteFile(filepath.Join(dir, "played"), stream, 0o600))
		complaints, _ := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-i", filepath.Join(dir, "played"), "-f", "null", "-").CombinedOutput()
		known.Bug(t, len(complaints) == 0, "the decoder says %.80q", complaints)
	})
}
