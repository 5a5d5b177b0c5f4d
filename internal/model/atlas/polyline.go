package atlas

import (
	"errors"
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/base/geo"
)

// UsualPrecision is the decimal places of an encoded polyline, unless its maker says otherwise.
const UsualPrecision = 5

// An encoded polyline has five bits in each character, the lowest first, with a sixth on all but a number's last.
const (
	firstCharacter = '?'
	bitsEach       = 5
	more           = 1 << bitsEach
	// mostBits holds 360 degrees at the highest precision, with the sign.
	mostBits      = 35
	mostPrecision = 7
)

// DecodePolyline reads an encoded polyline, as route planners give them.
func DecodePolyline(text string, precision int) ([]geo.Position, error) {
	return decodePolyline(text, precision, 2)
}

// DecodePolylineWithHeights reads one that has a third number to each position, and drops that.
func DecodePolylineWithHeights(text string, precision int) ([]geo.Position, error) {
	return decodePolyline(text, precision, 3)
}

func decodePolyline(text string, precision, width int) ([]geo.Position, error) {
	if precision < UsualPrecision || precision > mostPrecision {
		return nil, fmt.Errorf("a polyline's precision is from %d to %d, not %d", UsualPrecision, mostPrecision, precision)
	}
	numbers, err := numbersIn(text)
	if err != nil {
		return nil, err
	}
	if len(numbers)%width != 0 {
		return nil, fmt.Errorf("the polyline is cut short, or doesn't have %d numbers to each position", width)
	}
	course := courseOf(numbers, width, precision)
	if err := CheckCourse(course); err != nil {
		return nil, fmt.Errorf("the polyline, read with a precision of %d: %w", precision, err)
	}
	return course, nil
}

// MayHaveHeights reports whether a polyline can be read with a third number to each position. Nothing in the code says whether it should.
func MayHaveHeights(text string) bool {
	numbers, err := numbersIn(text)
	return err == nil && len(numbers) > 0 && len(numbers)%3 == 0
}

func numbersIn(text string) (numbers []int64, err error) {
	var bits, shift int64
	for i := range len(text) {
		group := int64(text[i]) - firstCharacter
		if group < 0 || group >= 2*more || shift >= mostBits {
			return nil, fmt.Errorf("this is not an encoded polyline: see character %d", i+1)
		}
		bits |= group % more << shift
		shift += bitsEach
		if group < more {
			numbers = append(numbers, bits>>1^-(bits&1)) // The lowest bit is the sign.
			bits, shift = 0, 0
		}
	}
	if shift > 0 {
		return nil, errors.New("the polyline is cut short")
	}
	return numbers, nil
}

// courseOf adds up the steps, each of which has width numbers.
func courseOf(numbers []int64, width, precision int) []geo.Position {
	course := make([]geo.Position, len(numbers)/width)
	scale := math.Pow10(precision)
	var lon, lat int64
	for i := range course {
		lat += numbers[width*i]
		lon += numbers[width*i+1]
		course[i] = geo.Position{Lon: float64(lon) / scale, Lat: float64(lat) / scale}
	}
	return course
}

// EncodePolyline is the reverse of DecodePolyline, at the usual precision.
func EncodePolyline(course []geo.Position) string {
	var text []byte
	var last [2]int64
	for _, at := range course {
		for i, degrees := range []float64{at.Lat, at.Lon} {
			number := int64(math.Round(degrees * math.Pow10(UsualPrecision)))
			difference := number - last[i]
			text = appendNumber(text, difference)
			last[i] = number
		}
	}
	return string(text)
}

func appendNumber(text []byte, number int64) []byte {
	bits := number<<1 ^ number>>63
	for ; bits >= more; bits >>= bitsEach {
		text = append(text, byte(firstCharacter+more+bits%more))
	}
	return append(text, byte(firstCharacter+bits))
}
