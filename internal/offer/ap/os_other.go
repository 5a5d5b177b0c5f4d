//go:build !linux

package ap

// stateOf knows nothing here. So the configured round trip holds.
func stateOf(int) socketState { return socketState{} }

func queuedAt(int) int { return 0 }
