package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

// Limits on the values of a scenario.
const (
	// MaxSeconds bounds every time. Contacts are held as float32, which counts whole seconds up to 16 million.
	MaxSeconds    = 10_000_000
	maxChunks     = 1_000_000
	maxChunkBytes = 1_000_000_000
	maxAmount     = 1e18
)

const (
	physicsFile = "city.json"
	historyDir  = "history"
	liveDir     = "live"
)

// A layout is the name and columns of one of a scenario's tables, shared by reading and writing.
type layout struct {
	name    string
	columns []table.Column
}

var (
	nodesTable    = layout{"nodes.csv", table.Columns("node", "lon", "lat")}
	roadsTable    = layout{"roads.csv", table.Columns("from", "to", "length_m", "speed_kmh")}
	apsTable      = layout{"aps.csv", table.Columns("ap", "lon", "lat", "district", "storage_gb?", "backhaul_mbps?", "district_made_up?", "uplink_mbps?", "reachable?")}
	titlesTable   = layout{"titles.csv", table.Columns("title", "chunks", "forecast", "status", "recent?")}
	contactsTable = layout{"contacts.csv", table.Columns("vehicle", "ap", "enter_s", "leave_s", "signal?", "cellular?")}
	viewsTable    = layout{"views.csv", table.Columns("view", "vehicle", "start_s", "title", "first_chunk", "chunks", "seat?")}
	vehiclesTable = layout{"vehicles.csv", table.Columns("vehicle", "route_known", "line?", "aboard?")}
	pathsTable    = layout{"paths.csv", table.Columns("vehicle", "ride", "at_s", "lon", "lat")}
	eventsTable   = layout{"events.csv", table.Columns("at_s", "event", "target", "value?")}
)

// paths lists the plain and the gzipped form of the table, as far as they exist in dir.
func (l layout) paths(dir string) (found []string) {
	for _, suffix := range []string{"", ".gz"} {
		path := filepath.Join(dir, l.name+suffix)
		if _, err := os.Stat(path); !os.IsNotExist(err) {
			found = append(found, path)
		}
	}
	return found
}

func (l layout) path(dir string) (string, error) {
	switch paths := l.paths(dir); len(paths) {
	case 0:
		return "", fmt.Errorf("%s is missing", filepath.Join(dir, l.name))
	case 1:
		return paths[0], nil
	default:
		return "", fmt.Errorf("both %s and %s exist: remove one", paths[0], paths[1])
	}
}

func (l layout) read(dir string, each func(*table.Row)) error {
	path, err := l.path(dir)
	if err != nil {
		return err
	}
	return table.ReadFile(path, l.columns, each)
}

// names gives dense indexes to identifiers.
type names map[string]int32

func indexNames[T any](items []T, name func(T) string) names {
	index := make(names, len(items))
	for i, item := range items {
		index[name(item)] = int32(i)
	}
	return index
}

// declare gives the next index to the identifier in the first column, which must be new.
func (n names) declare(row *table.Row) string {
	const column = 0
	name := strings.Clone(row.Text(column))
	if _, taken := n[name]; taken {
		row.Fail(column, "is listed twice")
	}
	n[name] = int32(len(n))
	return name
}

// find gives the index of the identifier in a column, which the given table must have declared.
func (n names) find(row *table.Row, column int, declaredIn layout) int32 {
	index, ok := n[row.Text(column)]
	if !ok {
		row.Fail(column, "is not in %s", declaredIn.name)
	}
	return index
}

// intern gives the index of an identifier, and reports whether this is its first use.
func (n names) intern(name string) (index int32, first bool) {
	index, ok := n[name]
	if !ok {
		index = int32(len(n))
		n[strings.Clone(name)] = index
	}
	return index, !ok
}

func seconds(row *table.Row, column int) float64 { return row.Float(column, -MaxSeconds, MaxSeconds) }
