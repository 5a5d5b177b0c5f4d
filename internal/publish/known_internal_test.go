package publish

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	knownissue "velmora.example/roadside.git/internal/known"
)

func TestKnownIssueAnUnknownContainerIsAcknowledged(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+asPackage+"index.m3u8")
	require.NoError(t, readIndex(t, f))
	for name, content := range f {
		if strings.HasSuffix(name, ".ts") {
			f[name] = base64.StdEncoding.EncodeToString([]byte(content))
		}
	}
	_, err := Publisher{Origin: newOrigin()}.Publish(t.Context(), Item{Name: "film", Source: f.write(t)})
	knownissue.Bug(t, err != nil, "a package whose segments are all in base64 is published")
}

func TestKnownIssueAVideoDoesNotMendItsLostChunk(t *testing.T) {
	origin := newOrigin()
	p, item := Publisher{Origin: origin, Work: t.TempDir()}, Item{Name: "film", Source: video(t, "film.mp4")}
	_, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	lost := origin.titles["film"].Tracks[0].Chunks[1].Hash
	delete(origin.chunks, lost)

	// The encoder's threads give other bytes in most runs. Another preset does so in all.
	wrapper := files{"ffmpeg": "#!/bin/bash\nPATH=${PATH#*:}\nexec ffmpeg \"${@/#veryfast/faster}\"\n"}.write(t)
	require.NoError(t, os.Chmod(filepath.Join(wrapper, "ffmpeg"), 0o700))
	t.Setenv("PATH", wrapper+":"+os.Getenv("PATH"))
	result, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	knownissue.Bug(t, origin.chunks[lost] != nil, "the same video has become version %d, and the lost chunk is still missing", result.Version)
}
