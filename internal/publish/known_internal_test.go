package publish

import (
	"math"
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

func TestKnownIssueDASHMayLackALastSegmentOfAFrameOrTwo(t *testing.T) {
	const last = "chunk-stream0-00005.m4s"
	f := numberedDASH(t, "8.04")
	require.Contains(t, f, last)
	delete(f, last)
	knownissue.Bug(t, publishFile(t, f, "film.mpd") != nil, "it was published without %s", last)
}

// knownLength takes a video that is refused, or is cut to its length, for right.
func knownLength(t *testing.T, name, content string, seconds float64) {
	t.Helper()
	p, _, err := cutUp(t, name, content)
	var got float64
	if err == nil {
		got = secondsOf(p)
	}
	knownissue.Bug(t, err != nil || math.Abs(got-seconds) < 0.03, "%.2f s were cut as %.2f s", seconds, got)
}

func TestKnownIssueSilentSlidesThatFadeLoseTheirPauses(t *testing.T) {
	f := packaged(t, "-f lavfi -i testsrc2=s=96x54:r=25:d=30 -vf select='lt(mod(n,300),10)' -fps_mode vfr a.ts")
	knownLength(t, "a.ts", f["a.ts"], 24.4)
}

func TestKnownIssueAJoinedBroadcastLosesAFrameOrTwo(t *testing.T) {
	const part = "-f lavfi -i testsrc2=s=160x96:r=25 -f lavfi -i sine=r=48000 "
	f := packaged(t, part+"-t 0.08 short.mpg", part+"-t 3 film.mpg")
	knownLength(t, "a.mpg", f["short.mpg"]+f["film.mpg"], 3.08)
}

func TestKnownIssueAVideoOfARareFormatIsLostAfterAnother(t *testing.T) {
	f := packaged(t, testPicture+"-t 2 -r 25 a.mpg", testPicture+"-t 2 a.y4m")
	knownLength(t, "a.mpg", f["a.mpg"]+f["a.y4m"], 4)
}

func TestKnownIssueATinyBroadcastIsCalledDamaged(t *testing.T) {
	f := packaged(t, "-f lavfi -i color=s=160x96:r=25:d=30 -vf select='not(mod(n,375))' -fps_mode vfr -c:v mpeg2video a.ts")
	_, _, err := cutUp(t, "a.ts", f["a.ts"])
	knownissue.Bug(t, err == nil, "two slides in %d bytes were refused: %v", len(f["a.ts"]), err)
}

func TestKnownIssueDASHWhoseSoundEndsASegmentEarlyIsRefused(t *testing.T) {
	f := packaged(t, "-f lavfi -i testsrc2=s=96x54:r=25:d=8.4 -f lavfi -i sine=r=48000:d=7.9 "+asDASH+"-use_timeline 0 film.mpd")
	err := publishFile(t, f, "film.mpd")
	knownissue.Bug(t, err == nil, "a whole package is refused: %v", err)
}

func TestKnownIssueAShortJumpOfASlowCapturesClockIsAPause(t *testing.T) {
	const part = "-f lavfi -i testsrc2=s=160x96:r=1/2:d=20 -c:v libx264 -mpegts_flags initial_discontinuity "
	f := packaged(t, part+"first.ts", part+"-output_ts_offset 55 second.ts")
	p, _, err := cutUp(t, "a.ts", f["first.ts"]+f["second.ts"])
	require.NoError(t, err)
	seconds := secondsOf(p)
	knownissue.Bug(t, seconds < 45, "40 s were cut as %.0f s", seconds)
}
