//go:build !linux

package ap

// stateOf knows nothing here. So the configured round trip holds, and bytes count as arrived once
// the socket's small buffer has taken them.
func stateOf(int) socketState { return socketState{} }

func queuedAt(int) int { return 0 }
