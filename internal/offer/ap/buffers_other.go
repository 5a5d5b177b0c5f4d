//go:build !linux

package ap

import "syscall"

func receiving(int) (trip float64, outOfOrder uint32) { return 0, 0 }

func fixReceiveBuffer(fd, size int) {
	_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_RCVBUF, size)
}

func leaveBuffersToKernel(int) {}

func unread(int) int { return 0 }

func limitWindow(int, int) {}
