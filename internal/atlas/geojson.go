package atlas

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/geo"
)

// geoJSON has what is needed of any GeoJSON object. Others' keys are allowed there.
type geoJSON struct {
	Type        string          `json:"type"`
	Coordinates json.RawMessage `json:"coordinates"`
	Geometry    *geoJSON        `json:"geometry"`
	Geometries  []geoJSON       `json:"geometries"`
	Features    []geoJSON       `json:"features"`
}

// joinM is how near its end the next line of a collection must begin, to be the next leg of one
// route. Legs meet at a stop, perhaps on its two sides of a street.
const joinM = 50

// DecodeGeoJSON reads a LineString or a MultiLineString: bare, in a Feature, or in a collection. There
// points are passed over, and several lines must follow on from each other.
func DecodeGeoJSON(body []byte) ([]geo.Position, error) {
	var object geoJSON
	if err := json.Unmarshal(body, &object); err != nil {
		return nil, err
	}
	course, err := object.appendTo(nil)
	if err != nil {
		return nil, err
	}
	if len(course) == 0 {
		return nil, fmt.Errorf("this GeoJSON %.40q has no LineString", object.Type)
	}
	return course, CheckCourse(course)
}

func (g *geoJSON) appendTo(course []geo.Position) ([]geo.Position, error) {
	var parts [][][]float64
	var err error
	switch g.Type {
	case "LineString":
		parts = make([][][]float64, 1)
		err = json.Unmarshal(g.Coordinates, &parts[0])
	case "MultiLineString":
		err = json.Unmarshal(g.Coordinates, &parts)
	}
	if err != nil {
		return nil, fmt.Errorf("the coordinates of the %s: %w", g.Type, err)
	}
	for i, pair := range slices.Concat(parts...) {
		if len(pair) < 2 {
			return nil, errors.New("a position needs a longitude and a latitude")
		}
		at := geo.Position{Lon: pair[0], Lat: pair[1]}
		if i == 0 && len(course) > 0 && at.Distance(course[len(course)-1]) > joinM {
			return nil, errors.New("the collection has several lines that don't follow on from each other: send one route")
		}
		course = append(course, at)
	}
	inner := slices.Concat(g.Geometries, g.Features)
	if g.Geometry != nil {
		inner = append(inner, *g.Geometry)
	}
	for i := range inner {
		course, err = inner[i].appendTo(course)
		if err != nil {
			return nil, err
		}
	}
	return course, nil
}
