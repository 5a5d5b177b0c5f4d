package publish

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	issue "velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/media/title"
)

func TestKnownIssueAVideoThatIsPublishedAgainKeepsAnEarlierReleasesLabels(t *testing.T) {
	dir := packaged(t, testPicture+testSound+testCoding+"-t 1 -map 0 -map 1 -map 1 -ac 2 -disposition:a:1 comment film.mkv").write(t)
	p, item := Publisher{Origin: newOrigin(), Work: t.TempDir()}, Item{Name: "film", Source: filepath.Join(dir, "film.mkv")}
	cuts, err := p.cutsOf(t.Context(), item, newWitness())
	require.NoError(t, err)
	// A package with no marks stands for an earlier release's cut of the file.
	cuts.toMP4.make = func(_ context.Context, out string) error {
		return os.CopyFS(out, os.DirFS(files{"index.m3u8": media("#EXTINF:4,", "0.bin"), "0.bin": "film"}.write(t)))
	}
	_, err = p.sendUntilIn(t.Context(), item, 0, title.Hash{}, cuts.send)
	require.NoError(t, err)

	again, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	issue.Bug(t, again.Version == 2, "the commentary stays unmarked without --new-version")
}
