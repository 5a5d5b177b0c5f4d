package publish

import (
	"bytes"
	"fmt"
	"image"
	"math"
	"os"
	"slices"

	"github.com/disintegration/imaging"
	_ "golang.org/x/image/webp" // for posters
)

const (
	// A poster is fitted into the size of a card on a dense screen, and then has about 20 kB.
	posterWidth, posterHeight, posterQuality = 320, 480, 75
	// maxPosterPixels is twice what a cinema's poster has at 300 dots an inch.
	maxPosterPixels = 200e6
)

func checkPoster(path string) (format string, err error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	size, format, err := image.DecodeConfig(f)
	switch {
	case err != nil || !slices.Contains([]string{"jpeg", "png", "webp"}, format):
		return "", fmt.Errorf("the poster %s is not a JPEG, PNG or WebP image", path)
	case float64(size.Width)*float64(size.Height) > maxPosterPixels:
		return "", fmt.Errorf("the poster %s has %d by %d pixels: save it smaller", path, size.Width, size.Height)
	}
	return format, nil
}

func readPoster(path string) ([]byte, error) {
	format, err := checkPoster(path)
	if err != nil {
		return nil, err
	}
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
