package publish

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image/color"
	"image/jpeg"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWebPPosterKeepsItsBlackAndWhite(t *testing.T) {
	t.Parallel()
	for _, lossless := range []string{"0", "1"} {
		f := packaged(t, "-f lavfi -i color=white:s=64x64,drawbox=h=32:c=black:t=fill,format=bgra -frames:v 1 -c:v libwebp -lossless "+lossless+" a.webp")
		encoded, err := readPoster(filepath.Join(f.write(t), "a.webp"))
		require.NoError(t, err)
		poster, err := jpeg.Decode(bytes.NewReader(encoded))
		require.NoError(t, err)
		for y, want := range map[int]int{8: 0, 56: 255} {
			require.InDelta(t, want, color.GrayModel.Convert(poster.At(8, y)).(color.Gray).Y, 3)
		}
	}
}

func TestAPosterIsBoundedByTheMemoryThatItTakes(t *testing.T) {
	t.Parallel()
	header := func(width, height uint32, depth, interlaced byte) string {
		const withAlpha = 6
		body := append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte("IHDR"), width), height), depth, withAlpha, 0, 0, interlaced)
		return "\x89PNG\r\n\x1a\n\x00\x00\x00\x0d" + string(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
	}
	dir := files{"cinema.png": header(8100, 12000, 8, 0), "deep.png": header(8100, 12000, 16, 0), "interlaced.png": header(8100, 12000, 8, 1)}.write(t)
	_, err := checkPoster(filepath.Join(dir, "cinema.png"))
	require.NoError(t, err)
	for _, name := range []string{"deep.png", "interlaced.png"} {
		_, err := checkPoster(filepath.Join(dir, name))
		require.ErrorContains(t, err, name+" has 8100 by 12000 pixels")
	}
}
