package publish

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	knownissue "velmora.example/roadside.git/internal/known"
)

func TestKnownIssueAnotherEncoderDoesNotMendALostChunk(t *testing.T) {
	origin := newOrigin()
	p, item := Publisher{Origin: origin, Work: t.TempDir()}, Item{Name: "film", Source: video(t, "film.mp4")}
	_, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	lost := origin.titles["film"].Tracks[0].Chunks[1].Hash
	delete(origin.chunks, lost)

	// Another preset stands for another version of x264.
	wrapper := files{"ffmpeg": "#!/bin/bash\nPATH=${PATH#*:}\nexec ffmpeg \"${@/#veryfast/faster}\"\n"}.write(t)
	require.NoError(t, os.Chmod(filepath.Join(wrapper, "ffmpeg"), 0o700))
	t.Setenv("PATH", wrapper+":"+os.Getenv("PATH"))
	result, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	knownissue.Bug(t, origin.chunks[lost] != nil, "the same video has become version %d, and the lost chunk is still missing", result.Version)
}
