package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

// mostGeoJSONBytes is 2 kB for each of 60,000 access points. The file is held in memory several times over.
const mostGeoJSONBytes = 128 << 20

// geoObject is a Feature or a FeatureCollection.
type geoObject struct {
	ID       scalar `json:"id"`
	Geometry *struct {
		Type        string          `json:"type"`
		Coordinates json.RawMessage `json:"coordinates"`
	} `json:"geometry"`
	Properties map[string]scalar `json:"properties"`
	Features   []geoObject       `json:"features"`

	// ArcGIS and WFS servers say so when they send only a page.
	ExceededTransferLimit bool   `json:"exceededTransferLimit"`
	NumberMatched         scalar `json:"numberMatched"`
	TotalFeatures         scalar `json:"totalFeatures"`
}

// scalar is a JSON string or number, as text.
type scalar string

func (s *scalar) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, &text) != nil {
		text = withoutPointZero(string(data))
	}
	*s = scalar(strings.TrimSpace(text))
	return nil
}

// readGeoJSON gives a file's points as a table, so that they are read by the same rules as CSV.
func (j *job) readGeoJSON(path string) (table.Records, error) {
	features, err := readFeatures(path)
	if err != nil {
		return table.Records{}, err
	}
	const lon, lat, id = 0, 1, 2
	records := table.Records{Name: path, RowWord: "feature", Headings: []string{"lon", "lat", ""}}
	places := map[string]int{"lon": lon, "lat": lat, "featureid": id}
	for _, f := range features {
		if f.ID != "" {
			records.Headings[id] = "feature_id"
		}
		for _, name := range slices.Sorted(maps.Keys(f.Properties)) {
			if _, known := places[table.HeadingKey(name)]; !known {
				places[table.HeadingKey(name)] = len(records.Headings)
				records.Headings = append(records.Headings, name)
			}
		}
	}
	records.Rows = func(yield func([]string) bool) {
		cells := make([]string, len(records.Headings))
		for i, f := range features {
			clear(cells)
			if position, isPoint := f.position(); isPoint {
				cells[id] = string(f.ID)
				for name, value := range f.Properties {
					place := places[table.HeadingKey(name)]
					cells[place] = max(cells[place], string(value)) // the same on every run, should two names match
				}
				cells[lon], cells[lat] = string(position[0]), string(position[1])
			} else {
				j.count(path, "features dropped: they are not points", fmt.Sprint("feature ", i+1))
			}
			if !yield(cells) {
				break
			}
		}
	}
	return records, nil
}

// position reads a Point, or a MultiPoint of one, as GIS programs write every point of some layers.
func (f geoObject) position() (position []scalar, isPoint bool) {
	if f.Geometry == nil {
		return nil, false
	}
	var several [][]scalar
	switch {
	case f.Geometry.Type == "Point" && json.Unmarshal(f.Geometry.Coordinates, &position) == nil:
	case f.Geometry.Type == "MultiPoint" && json.Unmarshal(f.Geometry.Coordinates, &several) == nil && len(several) == 1:
		position = several[0]
	}
	return position, len(position) >= 2
}

// readFeatures reads a FeatureCollection, or several, or features one after another.
func readFeatures(path string) (features []geoObject, err error) {
	file, err := table.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text := &io.LimitedReader{R: table.Decode(file), N: mostGeoJSONBytes}
	var last geoObject
	for decoder := json.NewDecoder(text); ; {
		var object geoObject
		err := decoder.Decode(&object)
		switch {
		case text.N == 0:
			return nil, fmt.Errorf("%s is larger than %d MiB: keep only the access points, or save them as CSV", path, mostGeoJSONBytes>>20)
		case errors.Is(err, io.EOF) && len(features) == 0:
			return nil, fmt.Errorf("%s: the file must be a GeoJSON FeatureCollection, with features", path)
		case errors.Is(err, io.EOF):
			return features, last.checkWhole(path, len(features))
		case errors.Is(err, io.ErrUnexpectedEOF):
			return nil, fmt.Errorf("%s: the file is cut short", path)
		case err != nil:
			return nil, fmt.Errorf("%s: not a GeoJSON FeatureCollection: %w", path, err)
		case object.Geometry != nil || object.Features == nil && object.Properties != nil:
			features = append(features, object)
		default:
			features = append(features, object.Features...)
		}
		last = object
	}
}

// checkWhole fails if the last collection in a file says that the server has more.
func (f geoObject) checkWhole(path string, count int) error {
	matched, _ := strconv.Atoi(string(f.NumberMatched)) // They may be absent, or "unknown".
	total, _ := strconv.Atoi(string(f.TotalFeatures))
	if f.ExceededTransferLimit || f.Properties["exceededTransferLimit"] == "true" || max(matched, total) > count {
		return fmt.Errorf("%s is incomplete: its server says that there are more than these %d features. Export them all, or append the other pages", path, count)
	}
	return nil
}
