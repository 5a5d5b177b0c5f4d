package cut

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

func TestKnownIssueABroadcastCutBetweenFramesPassesForAShorterOne(t *testing.T) {
	t.Parallel()
	const coding = shortFilm + "-an -c:v libx264 -preset ultrafast -qp 20 "
	whole, shorter := contentOf(t, made(t, coding+"a.ts")), contentOf(t, made(t, coding+"-t 2 a.ts"))
	require.True(t, bytes.HasPrefix(whole, shorter), "the cut file is a whole film, byte for byte")
	seconds, err := lengthOf(t, "a.ts", whole[:len(shorter)], Options{})
	known.Bug(t, err != nil, "%.1f s of 3 are published", seconds)
}

func TestKnownIssueAHoleInUncompressedVideoPassesForBlack(t *testing.T) {
	t.Parallel()
	b := contentOf(t, made(t, shortFilm+"-an -t 1 -c:v rawvideo -pix_fmt rgb24 a.mov"))
	clear(b[len(b)/2:][:4096])
	_, err := lengthOf(t, "a.mov", b, Options{})
	known.Bug(t, err != nil, "it is published with a black stripe")
}

func TestKnownIssueAHoleWithinAVorbisPacketPasses(t *testing.T) {
	t.Parallel()
	file := made(t, "-f lavfi -i color=s=32x18:r=1:d=2 -f lavfi -i anoisesrc=d=2:seed=1 -ac 2 -b:a 256k -c:a libvorbis a.mp4")
	airings, err := readAirings(t.Context(), t.TempDir(), recording{path: file})
	require.NoError(t, err)
	packet := slices.MaxFunc(airings[1].packets, func(a, b airedPacket) int { return int(a.size - b.size) })
	b := contentOf(t, file)
	clear(b[packet.at+packet.size/4:][:packet.size/2])
	_, err = lengthOf(t, "a.mp4", b, Options{})
	known.Bug(t, err != nil, "it is published with a garbled packet")
}

func TestKnownIssueUntaggedH264TakesTheRangeOfThePartBefore(t *testing.T) {
	t.Parallel()
	const grey = "-f lavfi -i color=0x404040:r=10:s=96x54,format=rgb24"
	full := grey + ",scale=out_range=pc,format=yuv420p -color_range pc " + fineH264
	untagged := grey + ",format=yuv420p,setparams=range=unknown:colorspace=unknown " + fineH264
	frames := convertUp(t, joined(t, full, untagged)).frames
	first, last := light(frames[0], 1, 1), light(frames[len(frames)-1], 1, 1)
	known.Bug(t, max(first-last, last-first) <= 3, "a grey of %d becomes %d", first, last)
}

func TestKnownIssueDamageNearACapturesEndPassesForItsRaggedEdge(t *testing.T) {
	t.Parallel()
	const packet = 188
	b := contentOf(t, made(t, "-f lavfi -i testsrc2=s=160x90:r=25:d=6,noise=alls=30:allf=t -c:v libx264 -preset ultrafast -qp 20 a.ts"))
	without := func(share float64) []byte {
		at := int(share*float64(len(b))) / packet * packet
		return slices.Concat(b[:at], b[at+3*packet:])
	}
	_, err := lengthOf(t, "a.ts", without(0.5), Options{Capture: true})
	require.Error(t, err)
	_, err = lengthOf(t, "a.ts", without(0.92), Options{Capture: true})
	known.Bug(t, err != nil, "its last half second is published garbled")
}
