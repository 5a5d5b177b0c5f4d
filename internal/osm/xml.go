package osm

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"

	"velmora.example/roadside.git/internal/table"
)

// element is a node or a way.
type element struct {
	ID      int64    `xml:"id,attr"`
	Lon     *float64 `xml:"lon,attr"`
	Lat     *float64 `xml:"lat,attr"`
	Action  string   `xml:"action,attr"`
	Visible string   `xml:"visible,attr"`
	Nodes   []struct {
		ID int64 `xml:"ref,attr"`
	} `xml:"nd"`
	Tags []struct {
		Key   string `xml:"k,attr"`
		Value string `xml:"v,attr"`
	} `xml:"tag"`
}

var errNotAMap = errors.New("not an OpenStreetMap file in PBF or XML")

func readXML(r io.Reader, visit Visitor) error {
	decoder := xml.NewDecoder(table.Decode(r))
	// Only numbers and ASCII tags are read, so the declared encoding doesn't matter.
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	for inMap := false; ; {
		token, err := decoder.Token()
		switch {
		case err != nil && !inMap:
			return errNotAMap
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		start, ok := token.(xml.StartElement)
		if !ok {
			continue
		}
		inMap = inMap || start.Name.Local == "osm"
		if inMap && (start.Name.Local == "node" || start.Name.Local == "way") {
			if err := readElement(decoder, &start, visit); err != nil {
				line, _ := decoder.InputPos()
				return fmt.Errorf("line %d: %w", line, err)
			}
		}
	}
}

func readElement(decoder *xml.Decoder, start *xml.StartElement, visit Visitor) error {
	var e element
	if err := decoder.DecodeElement(&e, start); err != nil {
		return err
	}
	if e.Action == "delete" || e.Visible == "false" { // editors keep deleted things in their files
		return nil
	}
	if start.Name.Local == "node" {
		if e.Lon == nil || e.Lat == nil {
			return fmt.Errorf("node %d has no position", e.ID)
		}
		return visitNode(visit, e.ID, *e.Lon, *e.Lat)
	}
	way := Way{ID: e.ID, Tags: map[string]string{}}
	for _, node := range e.Nodes {
		way.Nodes = append(way.Nodes, node.ID)
	}
	for _, tag := range e.Tags {
		way.Tags[tag.Key] = tag.Value
	}
	visit.Way(way)
	return nil
}
