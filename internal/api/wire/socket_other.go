//go:build !linux

package wire

import (
	"net"
	"time"
)

// GiveUpAfter does nothing here, so a vanished client is found by the server's own limits.
func GiveUpAfter(net.Conn, time.Duration) {}

func giveUpOnceUnheard(net.Conn, time.Duration) {}

// AllowUnsent does nothing here.
func AllowUnsent(net.Conn, int) {}
