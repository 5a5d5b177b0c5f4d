package atlas

import (
	"encoding/json"
	"errors"
	"fmt"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/strictjson"
)

// geoJSON has what is needed of any GeoJSON object. Others' keys are allowed there.
type geoJSON struct {
	Type        string          `json:"type" wire:"required"`
	Coordinates json.RawMessage `json:"coordinates"`
	// Geometry is null for a feature that has no place (RFC 7946, 3.2).
	Geometry   *geoJSON  `json:"geometry" wire:"nullable"`
	Geometries []geoJSON `json:"geometries"`
	Features   []geoJSON `json:"features"`
}

// joinM is how near its end the next line must begin, to be the next leg of one route. Legs meet at a
// stop, perhaps on its two sides of a street.
const joinM = 50

// DecodeGeoJSON reads a LineString or a MultiLineString: bare, in a Feature, or in a collection. There
// points and areas are passed over. Several lines must follow on from each other.
func DecodeGeoJSON(body []byte) ([]geo.Position, error) {
	var object geoJSON
	if err := strictjson.UnmarshalKnown(body, &object); err != nil {
		return nil, err
	}
	lines, err := object.lines()
	if err != nil {
		return nil, err
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("this GeoJSON %.40q has no LineString", object.Type)
	}
	var course []geo.Position
	for i, line := range lines {
		leg, err := positionsOf(line)
		if err != nil {
			return nil, err
		}
		if i > 0 && leg[0].Distance(course[len(course)-1]) > joinM {
			return nil, fmt.Errorf("the lines don't follow on from each other: line %d begins over %d m from the end of line %d. Send one route", i+1, joinM, i)
		}
		course = append(course, leg...)
	}
	return course, CheckCourse(course)
}

func positionsOf(line [][]float64) ([]geo.Position, error) {
	if len(line) < 2 {
		return nil, errors.New("a line needs at least two positions")
	}
	positions := make([]geo.Position, len(line))
	for i, pair := range line {
		if len(pair) < 2 {
			return nil, errors.New("a position needs a longitude and a latitude")
		}
		positions[i] = geo.Position{Lon: pair[0], Lat: pair[1]}
	}
	return positions, nil
}

// lines gives the coordinates of each line in the object, in order.
func (g geoJSON) lines() (lines [][][]float64, err error) {
	switch g.Type {
	case "LineString":
		lines = make([][][]float64, 1)
		err = strictjson.Unmarshal(g.Coordinates, &lines[0])
	case "MultiLineString":
		err = strictjson.Unmarshal(g.Coordinates, &lines)
	case "Feature":
		if g.Geometry != nil {
			return g.Geometry.lines()
		}
	case "FeatureCollection":
		return linesOfAll(g.Features)
	case "GeometryCollection":
		return linesOfAll(g.Geometries)
	case "Point", "MultiPoint", "Polygon", "MultiPolygon":
	default:
		return nil, fmt.Errorf("%.40q is not a type of GeoJSON, such as LineString", g.Type)
	}
	if err != nil {
		return nil, fmt.Errorf("the coordinates of the %s: %w", g.Type, err)
	}
	return lines, nil
}

func linesOfAll(objects []geoJSON) (all [][][]float64, err error) {
	for _, object := range objects {
		lines, err := object.lines()
		if err != nil {
			return nil, err
		}
		all = append(all, lines...)
	}
	return all, nil
}
