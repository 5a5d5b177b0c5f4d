// Package osm reads the nodes and ways of an OpenStreetMap file, in PBF or XML.
package osm

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"fmt"
	"io"
	"strings"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/table"
)

// Way is a line through nodes.
type Way struct {
	ID    int64
	Nodes []int64
	Tags  map[string]string
}

// Visitor is told of each node and way, in the order of the file.
type Visitor interface {
	Node(id int64, lon, lat float64)
	Way(way Way)
}

// ReadFile reads a map, which is unpacked if its name ends in .gz or .bz2.
func ReadFile(path string, visit Visitor) error {
	file, err := table.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var r io.Reader = file
	if strings.HasSuffix(strings.ToLower(path), ".bz2") {
		r = bzip2.NewReader(file)
	}
	if err := Read(r, visit); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Read reads a map in either format.
func Read(r io.Reader, visit Visitor) error {
	buffered := bufio.NewReader(r)
	if start, _ := buffered.Peek(32); bytes.Contains(start, []byte(headerBlob)) { // a failure to read shows again below
		return readPBF(buffered, visit)
	}
	return readXML(buffered, visit)
}

// visitNode leaves out a node that is nowhere, as if the file lacked it.
func visitNode(visit Visitor, id int64, lon, lat float64) {
	if (geo.Position{Lon: lon, Lat: lat}).OnEarth() {
		visit.Node(id, lon, lat)
	}
}
