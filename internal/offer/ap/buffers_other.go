//go:build !linux

package ap

func handshakeTrip(int) float64 { return 0 }
func receivingTrip(int) float64 { return 0 }

func leaveBuffersToKernel(int) {}
