package publish

import (
	"bytes"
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
