package atlas

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/base/geo"
)

const (
	format = 1
	// unitsPerDegree rounds a position to 11 m or less, a tenth of the reach. Two positions in a city
	// then differ by a number of two bytes.
	unitsPerDegree = 1e4
	// MaxBytes bounds an atlas, and so the memory that a false one can take. It has room for the largest fleet.
	MaxBytes = 2 << 20
	// maxSites is the largest fleet.
	maxSites = 1 << 18
)

var errDamaged = errors.New("the atlas is damaged")

// Encode gives a format byte, then varints. A site or an access point on a line is written as its
// difference from the one before.
func (a *Atlas) Encode() []byte {
	out := binary.AppendUvarint([]byte{format}, uint64(len(a.sites)))
	var ap, lon, lat series
	for _, site := range a.sites {
		out = ap.append(out, int64(site.AP))
		out = lon.append(out, int64(math.Round(site.Lon*unitsPerDegree)))
		out = lat.append(out, int64(math.Round(site.Lat*unitsPerDegree)))
	}
	out = binary.AppendUvarint(out, uint64(len(a.lines)))
	for _, line := range a.lines {
		for _, text := range []string{line.Name, line.ID, line.Direction, line.Towards} {
			out = binary.AppendUvarint(out, uint64(len(text)))
			out = append(out, text...)
		}
		out = binary.AppendUvarint(out, uint64(len(line.passed)))
		for _, passed := range line.passed {
			out = ap.append(out, int64(passed))
		}
	}
	return out
}

// Decode reads what Encode wrote. Any bytes are safe to give it.
func Decode(encoded []byte) (*Atlas, error) {
	if len(encoded) == 0 || encoded[0] != format || len(encoded) > MaxBytes {
		return nil, fmt.Errorf("the atlas is not in format %d, or is over %d bytes", format, MaxBytes)
	}
	r := &reader{rest: encoded[1:]}
	var ap, lon, lat series
	sites := make([]Site, r.count(maxSites))
	for i := range sites {
		sites[i].AP = r.index(&ap)
		sites[i].Position = geo.Position{Lon: float64(r.next(&lon)) / unitsPerDegree, Lat: float64(r.next(&lat)) / unitsPerDegree}
		r.failed = r.failed || !sites[i].OnEarth()
	}
	lines := make([]passingLine, r.count(maxSites))
	for i := range lines {
		lines[i].Line = Line{Name: r.text(), ID: r.text(), Direction: r.text(), Towards: r.text()}
		lines[i].passed = make([]int32, r.count(MaxBytes))
		for k := range lines[i].passed {
			lines[i].passed[k] = r.index(&ap)
		}
	}
	if r.failed || len(r.rest) > 0 {
		return nil, errDamaged
	}
	a := New(sites)
	a.lines = lines
	return a, nil
}

// A series is the last of some numbers that are stored as differences.
type series int64

func (s *series) append(out []byte, value int64) []byte {
	out = binary.AppendVarint(out, value-int64(*s))
	*s = series(value)
	return out
}

// reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

// skip passes over a varint of n bytes, if there was one.
func (r *reader) skip(n int) {
	r.failed = r.failed || n <= 0
	r.rest = r.rest[max(n, 0):]
}

// count reads how many things follow, each of a byte or more.
func (r *reader) count(most int) int {
	value, n := binary.Uvarint(r.rest)
	r.skip(n)
	r.failed = r.failed || value > uint64(min(most, len(r.rest)))
	if r.failed {
		return 0
	}
	return int(value)
}

func (r *reader) next(s *series) int64 {
	difference, n := binary.Varint(r.rest)
	r.skip(n)
	*s += series(difference)
	return int64(*s)
}

func (r *reader) index(s *series) int32 {
	ap := r.next(s)
	r.failed = r.failed || ap < 0 || ap >= maxSites
	return int32(ap)
}

func (r *reader) text() string {
	n := r.count(MaxBytes)
	text := string(r.rest[:n])
	r.rest = r.rest[n:]
	return text
}
