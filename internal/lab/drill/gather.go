package drill

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/scenario"
)

// digestOf tells scenarios apart by what a trace's indexes stand for.
func digestOf(city *scenario.City, live *scenario.Live) string {
	sum := sha256.New()
	for _, ap := range city.APs {
		fmt.Fprintln(sum, ap.Name)
	}
	for _, title := range city.Titles {
		fmt.Fprintln(sum, title.Name, title.Chunks)
	}
	for _, view := range live.Views {
		fmt.Fprintln(sum, view.Name, view.Title, view.First, view.Chunks)
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// recordFiles gives a pattern for each record of this machine, and for each that the others must have.
func (d *Drill) recordFiles() ([]string, error) {
	here, err := gather(d.Cluster.Records())
	if err != nil {
		return nil, err
	}
	files := slices.Sorted(maps.Keys(here))
	const anyTrace = "-*" + trace.Extension
	for part := range d.options.Machines.Hosts {
		for _, name := range d.recordNames(part) {
			files = append(files, name+cluster.HistoryExtension, name+anyTrace)
		}
		if d.options.Street != nil {
			files = append(files, StreetRecord(part)+anyTrace)
		}
	}
	for _, n := range slices.Concat(d.Cluster.Origins, d.Cluster.APs, d.Cluster.Tablets) {
		if !n.Local {
			files = append(files, n.Name+cluster.HistoryExtension)
		}
	}
	for _, n := range d.Cluster.APs {
		if !n.Local && d.options.Street == nil {
			files = append(files, n.Name+anyTrace)
		}
	}
	return files, nil
}

// gathered has the path of each trace and history, by its name.
type gathered map[string]string

// gather finds the records anywhere under dir, also behind links.
func gather(dir string) (gathered, error) {
	found := gathered{}
	return found, found.walk(dir, map[string]bool{})
}

func (g gathered) walk(dir string, seen map[string]bool) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	dir, err = filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || seen[path] {
			return err
		}
		seen[path] = true
		if entry.Type() == fs.ModeSymlink {
			if target, err := os.Stat(path); err == nil && target.IsDir() {
				return g.walk(path, seen)
			}
		}
		if extension := filepath.Ext(path); extension != trace.Extension && extension != cluster.HistoryExtension {
			return nil
		}
		if other, twice := g[entry.Name()]; twice {
			return fmt.Errorf("%s is also at %s: gather one drill's records, each once", path, other)
		}
		g[entry.Name()] = path
		return nil
	})
}

func (g gathered) with(extension string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Values(g)), func(path string) bool { return filepath.Ext(path) != extension })
}

// checkWhole fails unless every record of the run is there.
func (g gathered) checkWhole(run *trace.Run) error {
	names := slices.Sorted(maps.Keys(g))
	missing := slices.DeleteFunc(slices.Clone(run.Files), func(pattern string) bool {
		start, _, _ := strings.Cut(pattern, "*")
		first, _ := slices.BinarySearch(names, start)
		return first < len(names) && strings.HasPrefix(names[first], start)
	})
	if len(missing) > 0 {
		return fmt.Errorf("%d of the drill's records are missing, such as %s: gather those of every part", len(missing), missing[0])
	}
	return nil
}
