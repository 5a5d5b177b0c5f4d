package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/table"
)

type feature struct {
	ID       scalar `json:"id"`
	Geometry struct {
		Type        string          `json:"type"`
		Coordinates json.RawMessage `json:"coordinates"`
	} `json:"geometry"`
	Properties map[string]scalar `json:"properties"`
}

// scalar is a JSON string or number, as text.
type scalar string

func (s *scalar) UnmarshalJSON(data []byte) error {
	var text string
	if json.Unmarshal(data, &text) != nil {
		text = string(data)
	}
	*s = scalar(strings.TrimSpace(text))
	return nil
}

func (l *apList) readGeoJSON() error {
	file, err := table.Open(l.file)
	if err != nil {
		return err
	}
	defer file.Close()
	var collection struct {
		Features []feature `json:"features"`
	}
	decoder := json.NewDecoder(table.Decode(file))
	if err := decoder.Decode(&collection); err != nil {
		return fmt.Errorf("%s: not a GeoJSON FeatureCollection: %w", l.file, err)
	}
	if len(collection.Features) == 0 || decoder.More() {
		return fmt.Errorf("%s: the file must be one GeoJSON FeatureCollection, with features", l.file)
	}
	for i, f := range collection.Features {
		if err := l.addFeature(f, i+1); err != nil {
			return fmt.Errorf("%s feature %d: %w", l.file, i+1, err)
		}
	}
	return nil
}

func (l *apList) addFeature(f feature, number int) (err error) {
	properties := map[string]string{}
	for name, value := range f.Properties {
		key := table.HeadingKey(name)
		properties[key] = max(properties[key], string(value)) // the same on every run, should two names match
	}
	property := func(headings string) (value string) {
		for heading := range strings.SplitSeq(headings, "|") {
			value = cmp.Or(value, properties[table.HeadingKey(heading)])
		}
		return value
	}
	ap := listedAP{district: property(districtHeadings)}
	if ap.Name = cmp.Or(property(apListHeadings), string(f.ID)); ap.Name == "" {
		ap.Name = fmt.Sprint("feature", number)
		l.job.count(l.file, "features have no name, and are named by their place in the file", ap.Name)
	}
	if f.Geometry.Type != "Point" {
		l.job.count(l.file, "features dropped: they are not points", ap.Name)
		return nil
	}
	var position []*float64
	if err := json.Unmarshal(f.Geometry.Coordinates, &position); err != nil || len(position) < 2 || slices.Contains(position[:2], nil) {
		return errors.New("its coordinates are not [longitude, latitude]")
	}
	if ap.Lon, ap.Lat = *position[0], *position[1]; math.Abs(ap.Lon) > 180 || math.Abs(ap.Lat) > 90 {
		return fmt.Errorf("[%v, %v] is not [longitude, latitude] in degrees: are they swapped, or in another system than WGS 84?", ap.Lon, ap.Lat)
	}
	amount := func(name string, otherwise float64) float64 {
		if property(name) == "" {
			return otherwise
		}
		value, failure := strconv.ParseFloat(property(name), 64)
		if failure != nil || !(value >= 0 && value <= mostAmount) {
			err = fmt.Errorf("%s %.60q is not a number from 0 up", name, property(name))
		}
		return value
	}
	ap.StorageGB, ap.BackhaulMbps = amount("storage_gb", l.job.city.StorageGB), amount("backhaul_mbps", l.job.city.BackhaulMbps)
	return cmp.Or(err, l.add(ap))
}
