package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/base/table"
)

// Fix is where a vehicle is at a time. A city has some 70 million, so it keeps millionths of degrees.
type Fix struct {
	At       float32
	lon, lat int32
}

const microdegrees = 1e6

// NewFix rounds a position to about 10 cm.
func NewFix(at float32, lon, lat float64) Fix {
	return Fix{at, int32(math.Round(lon * microdegrees)), int32(math.Round(lat * microdegrees))}
}

// Degrees gives the position.
func (f Fix) Degrees() (lon, lat float64) {
	return float64(f.lon) / microdegrees, float64(f.lat) / microdegrees
}

// LoadPaths gives the vehicles their Paths, in each period that has a paths.csv. Only the choice of new sites needs those.
func LoadPaths(dir string, city *City, live *Live) error {
	err := city.History.loadPaths(filepath.Join(dir, historyDir))
	if err != nil {
		return err
	}
	return live.loadPaths(filepath.Join(dir, liveDir))
}

func (p *Period) loadPaths(dir string) error {
	if len(pathsTable.paths(dir)) == 0 {
		return nil
	}
	rides := map[string]map[int32][]Fix{}
	err := pathsTable.read(dir, func(row *table.Row) {
		vehicle, ride := row.Text(0), row.Int(1, 0, math.MaxInt32)
		lon, lat := Position(row, 3, 4)
		if rides[vehicle] == nil {
			rides[vehicle] = map[int32][]Fix{}
		}
		rides[vehicle][ride] = append(rides[vehicle][ride], NewFix(float32(seconds(row, 2)), lon, lat))
	})
	if err != nil {
		return err
	}
	for _, own := range rides {
		for _, path := range own {
			slices.SortStableFunc(path, func(a, b Fix) int { return cmp.Compare(a.At, b.At) })
		}
	}
	for i := range p.Vehicles {
		v := &p.Vehicles[i]
		own := rides[v.Carrier()]
		v.Paths = nil
		for _, ride := range slices.Sorted(maps.Keys(own)) {
			v.Paths = append(v.Paths, own[ride])
		}
		err := v.checkPathsApart(filepath.Join(dir, pathsTable.name))
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *Vehicle) checkPathsApart(file string) error {
	for i := 1; i < len(v.Paths); i++ {
		before, start := v.Paths[i-1], v.Paths[i][0].At
		if start < before[len(before)-1].At {
			return fmt.Errorf("%s: a ride of vehicle %q begins at %v s, before the one numbered below it has ended", file, v.Carrier(), start)
		}
	}
	return nil
}

// Carrier names the vehicle that the tablet is on.
func (v *Vehicle) Carrier() string { return cmp.Or(v.Aboard, v.Name) }

// HasPaths reports whether the period says where any vehicle is between its contacts.
func (p *Period) HasPaths() bool {
	return slices.ContainsFunc(p.Vehicles, func(v Vehicle) bool { return len(v.Paths) > 0 })
}

func (w *writer) writePaths(dir string, p *Period) {
	if !p.HasPaths() {
		return
	}
	w.start(dir, pathsTable, func(row rowWriter) {
		for _, v := range p.Vehicles {
			if v.Aboard != "" {
				continue
			}
			for ride, path := range v.Paths {
				for _, fix := range path {
					lon, lat := fix.Degrees()
					row(v.Name, whole(int32(ride)), decimal32(fix.At), decimal(lon), decimal(lat))
				}
			}
		}
	})
}
