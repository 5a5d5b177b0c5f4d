//go:build !linux

package ap

// roundTrips are not known here, so the configured round trip and rate hold.
func roundTrips(int) (least, now float64) { return 0, 0 }
