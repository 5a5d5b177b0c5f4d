package cut

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	// briefShare is how much of a recording may be shrunk to fit the rest, such as a title card or a trailer.
	briefShare = 0.1
	// stretchSlack is a change of shape that nobody sees, and that would otherwise leave bars of a pixel or two.
	stretchSlack = 0.01
	// timeMargin is below a frame, and above the rounding of times.
	timeMargin = 0.001
)

// shape is a frame's size as it is stored.
type shape struct {
	width, height int
	// pixel is a pixel's width over its height, or 0 if that isn't given.
	pixel float64
}

func (s shape) transposed() shape { return shape{s.height, s.width, 1 / cmp.Or(s.pixel, 1)} }

// shownAspect gives ffmpeg's expression for a frame's width over its height, once it is turned. ffmpeg itself knows only the first shape of pixel.
func shownAspect(frames []frame, turn orientation) string {
	var steps string
	var last float64
	for _, f := range frames {
		if turn.transposed {
			f.shape = f.shape.transposed()
		}
		switch pixel := cmp.Or(f.shape.pixel, 1); {
		case last == 0:
			steps, last = fmt.Sprint(pixel), pixel
		case pixel != last:
			steps, last = steps+fmt.Sprintf("%+f*gte(t,%f)", pixel-last, f.at-timeMargin), pixel
		}
	}
	if !strings.Contains(steps, "gte") {
		return "dar"
	}
	return "(a*(" + steps + "))"
}

// canvas is a size in square pixels, with even sides.
type canvas struct{ width, height int }

// shown gives the size that a player shows. It makes pixels square by stretching, and so loses none.
func (s shape) shown() canvas {
	pixel := cmp.Or(s.pixel, 1)
	even := func(side float64) int { return max(2, int(math.Round(side))&^1) }
	return canvas{even(float64(s.width) * max(1, pixel)), even(float64(s.height) / min(1, pixel))}
}

// canvasFor gives the largest size that the frames have for more than a brief share of the time until end.
func canvasFor(frames []frame, end float64) canvas {
	seconds := map[canvas]float64{}
	var total float64
	for _, f := range slices.Backward(frames) {
		lasts := max(0, end-f.at)
		seconds[f.shape.shown()] += lasts
		total += lasts
		end = f.at
	}
	sizes := slices.SortedFunc(maps.Keys(seconds), func(a, b canvas) int {
		return cmp.Or(b.width*b.height-a.width*a.height, cmp.Compare(seconds[b], seconds[a]), b.width-a.width)
	})
	var atLeastAsLarge float64
	for _, size := range sizes {
		atLeastAsLarge += seconds[size]
		if atLeastAsLarge >= briefShare*total {
			return size
		}
	}
	return sizes[0]
}

// fit gives the options of the scale filter that make each frame as large as fits, in the aspect that an expression gives.
func (c canvas) fit(aspect string) string {
	side := func(whole int, share string) string {
		return fmt.Sprintf("'if(gt(%s,%g),%d,max(2,2*round(%[3]d*%[1]s/2)))'", share, 1-stretchSlack, whole)
	}
	wide := side(c.width, fmt.Sprintf("(%s*%d/%d)", aspect, c.height, c.width))
	high := side(c.height, fmt.Sprintf("(%d/%s/%d)", c.width, aspect, c.height))
	return "w=" + wide + ":h=" + high + ":eval=frame"
}

// bars gives the filters that fill the rest with black.
func (c canvas) bars() string {
	return fmt.Sprintf("pad=%d:%d:(ow-iw)/2:(oh-ih)/2:eval=frame,setsar=1", c.width, c.height)
}

// orientation is a stream's quarter turns and flips. ffmpeg would apply them before any filter of ours, and
// interlaced lines can't be undone once they are columns.
type orientation struct{ transposed, mirrored, upsideDown bool }

// readOrientation reads a display matrix as ffprobe prints it. Other angles are left to ffmpeg.
func readOrientation(matrix string) orientation {
	var cells []int
	for _, word := range strings.Fields(matrix) {
		cell, err := strconv.Atoi(word) // each row begins with a label
		if err == nil {
			cells = append(cells, cell)
		}
	}
	if len(cells) != 9 {
		return orientation{}
	}
	const xFromX, yFromX, xFromY, yFromY = 0, 1, 3, 4
	switch {
	case cells[yFromX] == 0 && cells[xFromY] == 0:
		return orientation{mirrored: cells[xFromX] < 0, upsideDown: cells[yFromY] < 0}
	case cells[xFromX] == 0 && cells[yFromY] == 0:
		return orientation{transposed: true, mirrored: cells[xFromY] < 0, upsideDown: cells[yFromX] < 0}
	}
	return orientation{}
}

func (o orientation) filters() (filters []string) {
	if o.transposed {
		filters = append(filters, "transpose=cclock_flip")
	}
	if o.mirrored {
		filters = append(filters, "hflip")
	}
	if o.upsideDown {
		filters = append(filters, "vflip")
	}
	return filters
}

func (o orientation) turn(c canvas) canvas {
	if o.transposed {
		return canvas{c.height, c.width}
	}
	return c
}
