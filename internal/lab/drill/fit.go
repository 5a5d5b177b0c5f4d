package drill

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"

	"velmora.example/roadside.git/internal/base/durable"
)

// mostAPs is as many access point processes as one machine's threads and sockets are sure to allow.
const mostAPs = 2000

// checkFit refuses a scenario that this machine has no room for, before anything is written.
func (o *Options) checkFit() error {
	m, city := o.Machines, o.City
	switch driver := len(m.Hosts) > 0 && m.This < m.Drivers; {
	case driver && o.Street != nil:
		return checkRoom(o.Dir, uint64(o.spoolBytes())/uint64(m.Drivers))
	case driver || m.Rejoin:
		return nil
	}
	machines := 1
	if len(m.Hosts) > 0 {
		machines = len(o.APHosts())
	}
	if here := len(city.APs) / machines; here > mostAPs {
		return fmt.Errorf("a drill runs %d access points on a machine at most, not %d: use --machines, or roadside sim", mostAPs, here)
	}
	var catalogue, disks float64
	for _, t := range city.Titles {
		for _, size := range o.chunkSizes() {
			catalogue += float64(t.Chunks) * float64(size)
		}
	}
	for _, ap := range city.APs {
		disks += min(ap.StorageGB*1e9, catalogue)
	}
	originsHere := (o.Origins + machines - 1) / machines
	need := map[string]float64{}
	nodes := cmp.Or(o.Disks, o.Dir)
	switch {
	case !m.OriginsApart:
		need[nodes] = catalogue*float64(originsHere) + disks/float64(machines)
	case m.This < len(m.Hosts)-machines:
		need[nodes] = catalogue
	default:
		need[nodes] = disks / float64(machines)
	}
	if o.Street == nil {
		need[nodes] += catalogue // the depot
	} else if len(m.Hosts) == 0 {
		need[o.Dir] += o.spoolBytes()
	}
	for dir, bytes := range need {
		if err := checkRoom(dir, uint64(bytes)); err != nil {
			return err
		}
	}
	return nil
}

// spoolBytes is the most that tablets with disks of their own can come to hold.
func (o *Options) spoolBytes() (bytes float64) {
	for _, views := range viewsByVehicle(o.Live) {
		var opened float64
		for _, view := range views {
			opened += float64(o.City.Titles[o.Live.Views[view].Title].Chunks) * float64(o.City.ChunkBytes)
		}
		bytes += min(opened, o.City.TabletGB*1e9)
	}
	return bytes
}

func checkRoom(dir string, need uint64) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	free, err := durable.FreeBytes(dir)
	if err != nil {
		return err
	}
	if need > free {
		return fmt.Errorf("the drill needs %s in %s, which has %s free: make the scenario with a smaller --chunk-bytes, catalogue or tablet_gb, or use roadside sim",
			humanize.Bytes(need), filepath.Clean(dir), humanize.Bytes(free))
	}
	return nil
}
