package osm

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"

	"velmora.example/roadside.git/internal/base/table"
)

// mostElementBytes is far above the largest way, whose 2,000 nodes take about 100 kB.
const mostElementBytes = 16 << 20

// place is where a node is, if the file says.
type place struct {
	Lon *float64 `xml:"lon,attr"`
	Lat *float64 `xml:"lat,attr"`
}

func (p place) visit(id int64, visit Visitor) {
	if p.Lon != nil && p.Lat != nil {
		visitNode(visit, id, *p.Lon, *p.Lat)
	}
}

// element is a node, a way or a server's message.
type element struct {
	place
	ID      int64  `xml:"id,attr"`
	Action  string `xml:"action,attr"`
	Visible string `xml:"visible,attr"`
	Text    string `xml:",chardata"`
	Nodes   []struct {
		place       // Overpass puts it here for "out geom".
		ID    int64 `xml:"ref,attr"`
	} `xml:"nd"`
	Tags []struct {
		Key   string `xml:"k,attr"`
		Value string `xml:"v,attr"`
	} `xml:"tag"`
}

var errNotAMap = errors.New("not an OpenStreetMap file in PBF or XML")

func readXML(r io.Reader, visit Visitor) error {
	// Only numbers and ASCII tags are read, so other bytes may be replaced, whatever the declared encoding.
	text := &io.LimitedReader{R: unicode.UTF8.NewDecoder().Reader(table.Decode(r))}
	decoder := xml.NewDecoder(text)
	decoder.CharsetReader = func(_ string, r io.Reader) (io.Reader, error) { return r, nil }
	decoder.Strict = false // A bare & in a street's name does no harm.
	for inMap := false; ; {
		text.N = mostElementBytes
		token, err := decoder.Token()
		if start, ok := token.(xml.StartElement); ok {
			inMap = inMap || start.Name.Local == "osm"
			if inMap {
				err = readElement(decoder, &start, visit)
			}
		}
		line, _ := decoder.InputPos()
		switch {
		case !inMap && (err != nil || decoder.InputOffset() > mostElementBytes):
			return errNotAMap
		case text.N == 0:
			return fmt.Errorf("line %d: an element is longer than 16 MB: the file is damaged", line)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func readElement(decoder *xml.Decoder, start *xml.StartElement, visit Visitor) error {
	kind := start.Name.Local
	if kind != "node" && kind != "way" && kind != "remark" && kind != "error" {
		return nil
	}
	var e element
	if err := decoder.DecodeElement(&e, start); err != nil {
		return err
	}
	switch {
	case e.Action == "delete" || e.Visible == "false": // editors keep deleted things in their files
	case kind == "node":
		e.visit(e.ID, visit)
	case kind == "way":
		way := Way{ID: e.ID, Tags: map[string]string{}}
		for _, node := range e.Nodes {
			node.visit(node.ID, visit)
			way.Nodes = append(way.Nodes, node.ID)
		}
		for _, tag := range e.Tags {
			way.Tags[tag.Key] = tag.Value
		}
		visit.Way(way)
	case !strings.Contains(e.Text, "runtime remark"): // Overpass's only harmless kind
		return fmt.Errorf("the map is incomplete, so export it again: its server wrote %.200q", strings.TrimSpace(e.Text))
	}
	return nil
}
