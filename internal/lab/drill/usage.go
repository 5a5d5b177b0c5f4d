package drill

import (
	"context"
	"os"

	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/trace"
)

// processes lists this machine's, by role.
func (d *Drill) processes() map[string][]int {
	c := d.Cluster
	roles := map[string][]int{
		"origin": cluster.PIDs(c.Origins), "servers": cluster.PIDs(c.Servers), "access_points": cluster.PIDs(c.APs), "vehicles": cluster.PIDs(c.Tablets),
	}
	if d.drives() && d.options.Street == nil {
		roles["vehicles"] = []int{os.Getpid()}
	}
	return roles
}

// traceUsage traces what each process that runs at the end of the scored window has taken during it.
func (d *Drill) traceUsage(ctx context.Context) {
	city := d.options.City
	d.sleepUntil(ctx, city.ScoreFromS)
	before := map[int]cluster.Usage{}
	for _, pids := range d.processes() {
		for _, pid := range pids {
			before[pid], _ = cluster.UsageOf(pid) // If this fails, so does the second reading.
		}
	}
	seconds := 0.99 * (city.ScoreToS - city.ScoreFromS) // Shipped tablets stop at the very end.
	d.sleepUntil(ctx, city.ScoreFromS+seconds)
	for role, pids := range d.processes() {
		for _, pid := range pids {
			after, err := cluster.UsageOf(pid)
			if err != nil {
				continue
			}
			cores := (after.ProcessorSeconds - before[pid].ProcessorSeconds) / seconds
			d.trace.Add(trace.Entry{Usage: &trace.Usage{Role: role, Cores: cores, PeakBytes: after.PeakBytes}})
		}
	}
}

// Role is what the processes of one role took in the scored window.
type Role struct {
	Processes int `json:"processes"`
	// Cores is their mean use of processors together, and MostCores that of the busiest.
	Cores     float64 `json:"cores"`
	MostCores float64 `json:"most_cores"`
	// MostMB is the most memory that one had resident at any time.
	MostMB float64 `json:"most_mb"`
}

func (r Role) with(u *trace.Usage) Role {
	return Role{r.Processes + 1, r.Cores + u.Cores, max(r.MostCores, u.Cores), max(r.MostMB, float64(u.PeakBytes)/1e6)}
}
