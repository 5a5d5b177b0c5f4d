package atlas

import (
	"errors"
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/geo"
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
	if precision < UsualPrecision || precision > mostPrecision {
		return nil, fmt.Errorf("a polyline's precision is from %d to %d, not %d", UsualPrecision, mostPrecision, precision)
	}
	var numbers []int64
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
	if shift > 0 || len(numbers)%2 != 0 {
		return nil, errors.New("the polyline is cut short")
	}
	course := make([]geo.Position, len(numbers)/2)
	scale := math.Pow10(precision)
	var lon, lat int64
	for i := range course {
		lat += numbers[2*i]
		lon += numbers[2*i+1]
		course[i] = geo.Position{Lon: float64(lon) / scale, Lat: float64(lat) / scale}
	}
	if err := CheckCourse(course); err != nil {
		return nil, fmt.Errorf("the polyline, read with a precision of %d: %w", precision, err)
	}
	return course, nil
}

// EncodePolyline is the reverse of DecodePolyline, at the usual precision.
func EncodePolyline(course []geo.Position) string {
	var text []byte
	var last [2]int64
	for _, at := range course {
		for i, degrees := range []float64{at.Lat, at.Lon} {
			number := int64(math.Round(degrees * math.Pow10(UsualPrecision)))
			difference := number - last[i]
			bits := difference<<1 ^ difference>>63
			for ; bits >= more; bits >>= bitsEach {
				text = append(text, byte(firstCharacter+more+bits%more))
			}
			text = append(text, byte(firstCharacter+bits))
			last[i] = number
		}
	}
	return string(text)
}
