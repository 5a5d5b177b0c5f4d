package fleet

import (
	"fmt"
	"runtime"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
)

// inputWithinMemory is planInput, but refuses a plan that would have the kernel end this node, and then
// each leader after it. A repair is small and urgent, so it is always tried.
func (p *planInputs) inputWithinMemory(job *rollout.Job, of inputs) func() (*plan.Input, error) {
	return func() (*plan.Input, error) {
		in, err := p.planInput(of)()
		limit := p.node.host.Memory
		if err != nil || limit == 0 || job.Reason().Repair() || in.Memory() <= limit.Spare() {
			return in, err
		}
		runtime.GC() // The last plan may still count as in use.
		spare := limit.Spare()
		if in.Memory() <= spare {
			return in, nil
		}
		return nil, fmt.Errorf("a plan for %d access points needs %.1f GB of memory, and %s has %.1f GB of its %.1f to spare: give the origin's nodes more",
			len(in.APs), float64(in.Memory())/1e9, p.node.host.Self.Name, float64(spare)/1e9, float64(limit)/1e9)
	}
}
