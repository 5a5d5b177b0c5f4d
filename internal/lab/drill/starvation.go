package drill

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/sim/check"
)

const (
	// Every pulse the drill looks at its machine. If it woke leastStall late, or the host took as much of one processor, that is a stall.
	pulse, leastStall = 50 * time.Millisecond, 50 * time.Millisecond
	// tolerableLateShare of the emulated links' packets may be late before a drill's figures are in doubt.
	tolerableLateShare = 0.01
)

// watchMachine traces this machine's stalls from time 0 until stop is called.
func (d *Drill) watchMachine(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		d.sleepUntil(ctx, 0)
		d.Cluster.Lag() // Set-up's doesn't count.
		machine := trace.Machine{Index: d.options.Machines.This}
		if d.options.Street != nil && len(d.options.Machines.Hosts) > 0 {
			machine.APs, machine.Vehicles = localOf(d.Cluster.APs), localOf(d.Cluster.Tablets)
		}
		machine.StealS = watchStalls(ctx, readSteal, func(from, to time.Time) {
			d.trace.Add(trace.Entry{Stall: &trace.Stall{Machine: machine.Index, From: trace.At(from), To: trace.At(to)}})
		})
		machine.Lag = d.Cluster.Lag()
		d.trace.Add(trace.Entry{Machine: &machine})
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

func localOf(nodes []*cluster.Node) (indexes []int32) {
	for i, n := range nodes {
		if n.Local {
			indexes = append(indexes, int32(i))
		}
	}
	return indexes
}

// watchStalls reports stalls, none of which overlap, until ctx ends. It then gives all the seconds that were stolen.
func watchStalls(ctx context.Context, steal func() map[int64]float64, stalled func(from, to time.Time)) (stealS float64) {
	last, before := time.Now(), steal()
	for reported := last; pause.For(ctx, pulse); {
		after := steal()
		now := time.Now()
		lost := now.Sub(last) - pulse
		for processor, seconds := range before {
			stolen := max(after[processor]-seconds, 0)
			stealS, lost = stealS+stolen, max(lost, duration(stolen))
		}
		if lost >= leastStall {
			stalled(now.Add(-min(lost, now.Sub(reported))), now)
			reported = now
		}
		last, before = now, after
	}
	return stealS
}

// readSteal gives the seconds that the host has taken of each processor. Without /proc it gives none.
func readSteal() map[int64]float64 {
	steal := map[int64]float64{}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat() // It then lists no processor.
		for processor, times := range stat.CPU {
			steal[processor] = times.Steal
		}
	}
	return steal
}

// Timekeeping says whether a drill's machines kept up with it.
type Timekeeping struct {
	// StarvedS and StealS are those of the worst of the Machines.
	StarvedS float64       `json:"starved_s"`
	StealS   float64       `json:"steal_s"`
	Machines []MachineTime `json:"machines,omitempty"`
	// ViolationsWhileStarved came just as a machine stalled. They count as violations all the same.
	ViolationsWhileStarved int `json:"violations_while_starved"`
	// Packets crossed an unscaled drill's links, and LatePacketShare of them were held up by the machine.
	Packets         int64   `json:"packets,omitzero"`
	LatePacketShare float64 `json:"late_packet_share,omitzero"`
	// These are the shares of its packets between machines that the real network delayed, and that it lost.
	TrunkLateShare float64 `json:"trunk_late_share,omitzero"`
	TrunkLostShare float64 `json:"trunk_lost_share,omitzero"`
}

// MachineTime is what one machine was starved of.
type MachineTime struct {
	Machine int `json:"machine"`
	// StarvedS is the length of its stalls, and StealS all the processor time that its host took.
	StarvedS float64 `json:"starved_s"`
	StealS   float64 `json:"steal_s"`
}

// WriteTimekeeping writes a line for people.
func (t *Timekeeping) WriteTimekeeping(out io.Writer) error {
	_, err := fmt.Fprintf(out, "The worst machine was starved for %.1f s, and %d violations came during a stall.\n", t.StarvedS, t.ViolationsWhileStarved)
	return err
}

// starvation is what a judge knows of the machines.
type starvation struct {
	machines []trace.Machine
	stalls   []trace.Stall
}

// during gives the seconds for which each machine was stalled between two times since 1970, give or take the checker's slack.
func (s *starvation) during(from, to float64) map[int]float64 {
	seconds := map[int]float64{}
	for _, stall := range s.stalls {
		if overlap := min(stall.To.Since(0), to+check.DefaultSlack) - max(stall.From.Since(0), from-check.DefaultSlack); overlap > 0 {
			seconds[stall.Machine] += overlap
		}
	}
	return seconds
}

// keepBetween leaves only the machines of a vehicle and an access point, if the records name them. Of a hundred, some other is always stalled.
func (s *starvation) keepBetween(seconds map[int]float64, vehicle, ap int32) {
	ends := slices.DeleteFunc(slices.Clone(s.machines), func(m trace.Machine) bool {
		return !slices.Contains(m.Vehicles, vehicle) && !slices.Contains(m.APs, ap)
	})
	maps.DeleteFunc(seconds, func(index int, _ float64) bool {
		return len(ends) > 0 && !slices.ContainsFunc(ends, func(m trace.Machine) bool { return m.Index == index })
	})
}

// describe puts what during gave into words.
func (s *starvation) describe(seconds map[int]float64) string {
	var each []string
	for _, machine := range slices.Sorted(maps.Keys(seconds)) {
		each = append(each, fmt.Sprintf("machine %d for %.2f s", machine, seconds[machine]))
	}
	if len(s.machines) == 0 && len(each) == 0 {
		return "unknown" // Earlier releases recorded nothing.
	}
	return cmp.Or(strings.Join(each, ", "), "no")
}

func (s *starvation) report(t *Timekeeping) {
	steal, starved := map[int]float64{}, map[int]float64{}
	var late, trunked, trunkLate, trunkLost int64
	for _, m := range s.machines {
		steal[m.Index] += m.StealS
		t.Packets, late = t.Packets+m.Packets, late+m.LatePackets
		trunked, trunkLate, trunkLost = trunked+m.TrunkPackets, trunkLate+m.TrunkLate, trunkLost+m.TrunkLost
	}
	t.TrunkLateShare, t.TrunkLostShare = float64(trunkLate)/float64(max(trunked, 1)), float64(trunkLost)/float64(max(trunked, 1))
	for _, stall := range s.stalls {
		starved[stall.Machine] += stall.To.Since(stall.From)
	}
	for _, machine := range slices.Sorted(maps.Keys(steal)) {
		t.Machines = append(t.Machines, MachineTime{machine, starved[machine], steal[machine]})
		t.StarvedS, t.StealS = max(t.StarvedS, starved[machine]), max(t.StealS, steal[machine])
	}
	if t.LatePacketShare = float64(late) / float64(max(t.Packets, 1)); t.LatePacketShare > tolerableLateShare {
		slog.Warn("this machine fell behind the links, so the figures are too gloomy", "late_packet_share", t.LatePacketShare, "late_by", delayline.TolerableLag)
	}
}
