package publish

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/disintegration/imaging"
	_ "golang.org/x/image/webp" // for posters
)

const (
	// A poster is fitted into the size of a card on a dense screen, and then has about 20 kB.
	posterWidth, posterHeight, posterQuality = 320, 480, 75
	// maxPosterBytes bounds the memory for decoding one. A cinema's poster at 300 dots an inch has 97 million pixels, which take 390 MB in 8 bits.
	maxPosterBytes = 600e6
	// mostHeadBytes has room for a print shop's colour profile and previews.
	mostHeadBytes = 64 << 20
)

// decodingPoster keeps the titles of a release from each holding such a picture at once.
var decodingPoster sync.Mutex

// bytesToDecode gives the most that a decoder holds for a picture. The head is what was read to find its size.
func bytesToDecode(size image.Config, format string, head []byte) float64 {
	const interlacedAt, progressiveMark = 28, "\xff\xc2"
	pixels, perPixel := float64(size.Width)*float64(size.Height), 4.0
	switch {
	case size.ColorModel == color.RGBA64Model || size.ColorModel == color.NRGBA64Model:
		perPixel = 8
	case size.ColorModel == color.CMYKModel || format == "webp": // These are held twice.
		perPixel = 8
	}
	switch {
	case format == "png" && head[interlacedAt] != 0: // Each pass is a picture of its own.
		perPixel *= 2
	case format == "jpeg" && bytes.Contains(head, []byte(progressiveMark)): // Each coefficient is held too, in four bytes.
		perPixel *= 4
	case format == "jpeg": // It may have to be turned.
		perPixel += 2
	}
	return pixels * perPixel
}

func checkPoster(path string) (format string, err error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	var head bytes.Buffer
	size, format, err := image.DecodeConfig(io.TeeReader(io.LimitReader(f, mostHeadBytes), &head))
	switch {
	case err != nil || !slices.Contains([]string{"jpeg", "png", "webp"}, format):
		return "", fmt.Errorf("the poster %s is not a JPEG, PNG or WebP image", path)
	case bytesToDecode(size, format, head.Bytes()) > maxPosterBytes:
		return "", fmt.Errorf("the poster %s has %d by %d pixels, which take too much memory: save it smaller", path, size.Width, size.Height)
	}
	return format, nil
}

func readPoster(path string) ([]byte, error) {
	format, err := checkPoster(path)
	if err != nil {
		return nil, err
	}
	decodingPoster.Lock()
	defer decodingPoster.Unlock()
	defer runtime.GC() // The next would otherwise be decoded beside its remains.
	picture, err := imaging.Open(path, imaging.AutoOrientation(true))
	if err != nil {
		return nil, fmt.Errorf("the poster %s is damaged: %w", path, err)
	}
	if format == "webp" {
		widenRange(picture)
	}
	var small bytes.Buffer
	err = imaging.Encode(&small, imaging.Fit(picture, posterWidth, posterHeight, imaging.Lanczos), imaging.JPEG, imaging.JPEGQuality(posterQuality))
	return small.Bytes(), err
}

// widenRange takes lossy WebP from video's range to the full one, in which package image reads it.
func widenRange(picture image.Image) {
	if layered, hasAlpha := picture.(*image.NYCbCrA); hasAlpha {
		picture = &layered.YCbCr
	}
	lossy, isLossy := picture.(*image.YCbCr)
	if !isLossy {
		return
	}
	stretch := func(samples []byte, least, most float64) {
		for i, sample := range samples {
			share := (float64(sample) - least) / (most - least)
			samples[i] = byte(math.Round(math.MaxUint8 * min(max(share, 0), 1)))
		}
	}
	stretch(lossy.Y, 16, 235)
	stretch(lossy.Cb, 16, 240)
	stretch(lossy.Cr, 16, 240)
}
