//go:build !linux

package ap

// leastRTT is not known here, so the configured round trip holds.
func leastRTT(int) float64 { return 0 }
