//go:build !linux

package link

// socketOf knows nothing here. So bytes count as arrived once the socket has taken them, and this end asks for no lanes.
func socketOf(int) socket { return socket{} }

func carried(int) uint64 { return 0 }

func lossyTrip(int) uint64 { return 0 }

func putOff(int, bool) {}

func widen(int, bool) {}

func useControl(int, control) {}

func allowUnsent(int, int) {}
