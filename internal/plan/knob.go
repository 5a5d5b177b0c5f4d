package plan

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
)

// knob lets the environment override a constant while it is being tuned.
func knob(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("PLAN_"+name), 64); err == nil {
		return v
	}
	return value
}

func (k *market) trace(pass int) {
	if knob("trace", 0) == 0 {
		return
	}
	var abs, mean float64
	for ap := range k.load {
		abs += math.Abs(k.excess(ap)) / float64(len(k.load))
		mean += k.excess(ap) / float64(len(k.load))
	}
	b := slices.Sorted(slices.Values(k.base))
	fmt.Fprintf(os.Stderr, "pass %d: excess mean %.4f abs %.4f; base p1 %.1f p50 %.1f p99 %.1f\n", pass, mean, abs, b[len(b)/100], b[len(b)/2], b[len(b)*99/100])
}
