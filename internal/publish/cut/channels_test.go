package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTracksThatAreChannelsBecomeOneSoundOrAreRefused(t *testing.T) {
	t.Parallel()
	const film = "-f lavfi -i color=s=96x64:d=0.4 -f lavfi -i sine=r=48000:d=0.4 -map 0 -c:a pcm_s16le "
	const split, two = "-filter_complex [1]pan=5.1|FC=c0,channelsplit=5.1", "-map 1 -map 1 "
	const pair = "-filter_complex [1]pan=stereo|FL=c0,channelsplit=stereo[l][r] "
	const silent = "-filter:a:2 volume=0 "
	for _, c := range []struct {
		arguments string
		sounds    int
		needsWord bool
	}{
		{split + ";[1]pan=stereo|FL=c0,channelsplit=stereo a.mov", 2, false},
		{split + ";[1]pan=stereo|FL=c0 a.mov", 2, false},
		{two + "-metadata:s:1 language=eng -metadata:s:2 language=fra a.mov", 2, false},
		{pair + "-map [l] -map [r] -map 1 -metadata:s:a:2 handler_name=Commentary a.mov", 2, false},
		{pair + "-map 1 -map [l] -map [r] -metadata:s:a:0 handler_name=Commentary a.mov", 2, false},
		{pair + "-map [l] -map [r] -map 1 a.mov", 1, true},
		{pair + "-map [l] -map 1 -map [r] a.mov", 1, false},
		{two + "-c:a aac a.mp4", 2, false},
		{two + two + two + "-c:a flac a.mkv", 1, true},
		{two + two + "-map 1 -c:a flac a.mkv", 1, true},
		{two + "-map 1 -ac 2 a.mxf", 1, true},
		{two + "-map 1 -ac 2 " + silent + "a.mxf", 1, true},
		{two + "-map 1 -ac 2 -metadata:s:1 title=English -metadata:s:2 title=Deutsch -metadata:s:3 title=Polski a.mkv", 3, false},
		{two + "-map 1 -ac 2 -c:a flac a.mkv", 1, true},
		{two + "-ac 2 a.mxf", 2, false},
		{two + "-map 1 -ac 2 -c:a aac a.mp4", 3, false},
		{two + "a.mov", 1, true},
		{two + two + "a.mxf", 1, true},
		{two + two + silent + "-filter:a:3 volume=0 a.mxf", 1, false},
		{two + two + silent + "-filter:a:3 volume=-40dB a.mxf", 1, true},
	} {
		t.Run(c.arguments, func(t *testing.T) {
			t.Parallel()
			file := made(t, film+c.arguments)
			r, _, err := prepare(t.Context(), t.TempDir(), file, Options{}, func(int64) {})
			if c.needsWord {
				require.ErrorContains(t, err, "--leave-out sounds")
				r, _, err = prepare(t.Context(), t.TempDir(), file, Options{LeaveOut: []string{unreadSounds}}, func(int64) {})
			}
			require.NoError(t, err)
			require.Len(t, r.sounds, c.sounds)
		})
	}
}
