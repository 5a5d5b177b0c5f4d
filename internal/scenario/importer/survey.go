package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/table"
)

// A survey judges all the positions in one file, against each other and against the map.
type survey struct {
	job          *job
	file, things string
	positions    []geo.Position
	// name says where to find a position in the file.
	name func(i int) string
	// vouch, if set, clears the marks of strays that the file shows to be true.
	vouch func(stray []bool)
	// noSwaps refuses the file for even one swapped position.
	noSwaps bool
}

// wild marks the positions that can't be true, and notes why. It fails if they show the whole file to be wrong.
func (s survey) wild() ([]bool, error) {
	if len(s.positions) == 0 {
		return nil, fmt.Errorf("%s lists no %s", s.file, s.things)
	}
	wild := make([]bool, len(s.positions))
	drop := func(i int, why string) {
		wild[i] = true
		s.job.count(s.file, s.things+" dropped: "+why, s.name(i))
	}
	var usable []geo.Position
	var swapped, offEarth []int
	for i, p := range s.positions {
		switch {
		case p == geo.Position{}:
			drop(i, "they have no position")
		case s.job.graph != nil && s.job.extent.CheckAxes(p.Lon, p.Lat) != nil:
			swapped = append(swapped, i)
			drop(i, "their latitude and longitude are swapped")
		case !p.OnEarth():
			offEarth = append(offEarth, i)
			drop(i, "their position is not on Earth")
		default:
			usable = append(usable, p)
		}
	}
	if len(swapped) > 0 && (s.noSwaps || !table.Few(len(swapped), len(swapped)+len(usable))) {
		p := s.positions[swapped[0]]
		return nil, fmt.Errorf("%s %s: %w", s.file, s.name(swapped[0]), s.job.extent.CheckAxes(p.Lon, p.Lat))
	}
	if len(offEarth) > len(usable) && (len(usable) == 0 || s.differ(offEarth) > len(usable)) {
		p := s.positions[offEarth[0]]
		return nil, fmt.Errorf("%s %s: lon %v, lat %v is not on Earth: are they swapped, or not in degrees of WGS 84?",
			s.file, s.name(offEarth[0]), p.Lon, p.Lat)
	}
	if len(usable) == 0 {
		return nil, fmt.Errorf("%s: none of the %s has a position", s.file, s.things)
	}
	area, err := s.area(usable)
	if err != nil {
		return nil, err
	}
	stray := area.Strays(s.positions)
	if s.vouch != nil {
		s.vouch(stray)
	}
	for i, p := range s.positions {
		switch {
		case wild[i]:
		case stray[i]:
			drop(i, "they lie far from all the others")
		case s.job.graph != nil && !s.job.extent.Holds(p.Lon, p.Lat):
			s.job.count(s.file, s.things+" kept, although they are off the map", s.name(i))
		}
	}
	return wild, nil
}

// differ counts the distinct positions among some. A placeholder is one, however often it comes.
func (s survey) differ(indexes []int) int {
	seen := map[geo.Position]bool{}
	for _, i := range indexes {
		seen[s.positions[i]] = true
	}
	return len(seen)
}

// area gives where the file's city lies, and fails if that is not where the map is.
func (s survey) area(usable []geo.Position) (geo.Area, error) {
	j := s.job
	if j.graph == nil {
		area := geo.AreaOf(usable)
		j.point(area.Centre)
		return area, nil
	}
	if !slices.ContainsFunc(usable, func(p geo.Position) bool { return j.extent.Holds(p.Lon, p.Lat) }) {
		return geo.Area{}, fmt.Errorf("%s: all %d %s are off the map %s: is it of the same city?", s.file, len(usable), s.things, j.Map)
	}
	return j.mapArea.Grown(usable), nil
}

// checkSameCity fails for traffic that lies far from all that was read before it.
func (j *job) checkSameCity(file string, positions []geo.Position) error {
	area := geo.AreaOf(positions)
	if j.graph != nil || j.firstTraffic == "" {
		j.firstTraffic, j.trafficArea = file, area
		return nil
	}
	if area.Centre.Distance(j.trafficArea.Centre) > area.RadiusM+j.trafficArea.RadiusM+geo.RegionM {
		return fmt.Errorf("%s lies far from %s: are they of the same city, or has one of them latitude and longitude swapped?", file, j.firstTraffic)
	}
	return nil
}

// without gives the items that are not marked.
func without[T any](items []T, marked []bool) (kept []T) {
	for i, item := range items {
		if !marked[i] {
			kept = append(kept, item)
		}
	}
	return kept
}

// pair matches "POINT (lon lat)" and "(lat, lon)".
var pair = regexp.MustCompile(`^(?i)(?:SRID=4326;)?((?:MULTI)?POINT *Z?)?[ (\[]*(-?\d+(?:\.\d+)?)[ ,;]+(-?\d+(?:\.\d+)?)(?: [-\d.]+)?[ )\]]*$`)

// latitudeFirst matches the headings that say in which order a pair is.
var latitudeFirst = regexp.MustCompile(`^(lat|geopoint2d)`)

// readPosition reads two columns, or one that holds both numbers. It gives 0, 0 if the row has no position.
func readPosition(row *table.Row, lon, lat int) geo.Position {
	if !row.Given(lon) || !row.Given(lat) || strings.HasSuffix(row.Text(lon), "EMPTY") {
		return geo.Position{}
	}
	if row.Heading(lon) != row.Heading(lat) {
		return geo.Position{Lon: row.Degrees(lon), Lat: row.Degrees(lat)}
	}
	parts := pair.FindStringSubmatch(row.Text(lon))
	if parts == nil {
		row.Fail(lon, "is neither POINT (lon lat) nor lat, lon")
		return geo.Position{}
	}
	isLikeGeoJSON := strings.Contains(row.Text(lon), "[") || !strings.ContainsAny(row.Text(lon), ",;")
	if parts[1] == "" && isLikeGeoJSON && !latitudeFirst.MatchString(table.HeadingKey(row.Heading(lon))) {
		row.Fail(lon, "may have its longitude first, as GeoJSON and WKT do: write POINT (lon lat), or use the columns lon and lat")
		return geo.Position{}
	}
	first, _ := strconv.ParseFloat(parts[2], 64) // Both match as numbers.
	second, _ := strconv.ParseFloat(parts[3], 64)
	if parts[1] == "" {
		return geo.Position{Lon: second, Lat: first}
	}
	return geo.Position{Lon: first, Lat: second}
}
