package cut

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const grainyFilm = "-f lavfi -i testsrc2=s=256x144:d=1,noise=alls=30:allf=t -threads 1 -b:v 5M "

func TestAHoleOfZerosIsRefused(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{
		"h264.mp4": "", "hevc.mkv": "-c:v libx265 -preset ultrafast -x265-params log-level=0:pools=1", "vp9.webm": "-deadline realtime",
		"ffv1.mkv": "-c:v ffv1", "a.wmv": "", "a.dv": "-target pal-dv -t 0.2", "jpeg.mov": "-c:v mjpeg -huffman default",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := contentOf(t, made(t, grainyFilm+coding+" "+name))
			_, err := lengthOf(t, name, b, Options{})
			require.NoError(t, err)
			clear(b[len(b)/2:][:4096])
			_, err = lengthOf(t, name, b, Options{Capture: true, IgnoreTrailingBytes: true, DropLateFrames: true})
			require.Error(t, err)
		})
	}
}

func TestAnAVIThatLacksAFrameIsRefused(t *testing.T) {
	t.Parallel()
	b := contentOf(t, made(t, grainyFilm+"-c:v mjpeg a.avi"))
	rest := b[len(b)/2:]
	rest = rest[bytes.Index(rest, []byte("00dc")):]
	clear(rest[:4+bytes.Index(rest[4:], []byte("00dc"))])
	_, err := lengthOf(t, "a.avi", b, Options{})
	require.ErrorContains(t, err, "hole")
}

func TestPaddingAndFlatPicturesAreNoHoles(t *testing.T) {
	t.Parallel()
	for name, coding := range map[string]string{
		"jpeg.avi": "-c:v mjpeg", "padded.mkv": "-c:v mpeg2video -b:v 8M -minrate 8M -maxrate 8M -bufsize 500k",
		"intra.mov": "-s 1280x720 -r 50 -pix_fmt yuv422p10le -c:v libx264 -avcintra-class 100", "black.dv": "-target pal-dv",
	} {
		_, err := lengthOf(t, name, contentOf(t, made(t, "-f lavfi -i color=black:s=640x360:d=0.12 "+coding+" "+name)), Options{})
		require.NoError(t, err, name)
	}
}

func TestAHoleInASoundIsRefused(t *testing.T) {
	t.Parallel()
	const film = "-f lavfi -i color=s=32x18:r=1:d=2 -f lavfi -i anoisesrc=d=2:seed=1,volume=0:enable='lt(t,0.5)' -ac 2 -b:a 256k -c:a "
	for _, coding := range []string{"libopus -vbr off", "libvorbis -minrate 256k"} {
		b := contentOf(t, made(t, film+coding+" a.mp4"))
		_, err := lengthOf(t, "a.mp4", b, Options{})
		require.NoError(t, err, "silence that is padded with zeros, in %s", coding)
		clear(b[len(b)*2/3:][:4096]) // after the last frame of the picture
		_, err = lengthOf(t, "a.mp4", b, Options{})
		require.ErrorContains(t, err, "hole", coding)
	}
}

func TestZerosBesideAJPEGsScanAreNoHole(t *testing.T) {
	t.Parallel()
	photo := contentOf(t, made(t, grainyFilm+"-frames 1 -huffman default a.jpg"))
	padded := slices.Concat(photo[:2], []byte("\xff\xe1\x08\x02"), make([]byte, 0x800), photo[2:])
	for name, b := range map[string][]byte{
		"padded EXIF":    slices.Clone(padded),
		"a second image": slices.Concat(photo, padded),
		"a trailer":      slices.Concat(photo, make([]byte, 600), []byte("camera")),
	} {
		assert.False(t, hasHole(b), name)
		clear(b[len(b)*3/4:][:512])
		assert.True(t, hasHole(b), name)
	}
	const progressive, scan = "\xff\xd8\xff\xc2\x00\x0b\x08\x04\x00\x04\x00\x01\x01\x11\x00", "\xff\xda\x00\x08\x01\x01\x00\x00\x00\x01"
	assert.False(t, hasHole(slices.Concat([]byte(progressive+scan), make([]byte, 2048), []byte("\xff\xd9"))), "a flat progressive picture")
}
