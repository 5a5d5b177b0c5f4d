//go:build !linux

package thrift

import (
	"net"
	"time"
)

// SlackenTimers does nothing here.
func SlackenTimers(time.Duration) {}

// Conn gives the connection as it is.
func Conn(conn net.Conn) net.Conn { return conn }

// Unacknowledged is not known here, and gives 0.
func Unacknowledged(int) int { return 0 }
