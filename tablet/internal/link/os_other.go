//go:build !linux

package link

import (
	"errors"
	"net/netip"
	"syscall"
)

var errNeedsLinux = errors.New("this needs Linux")

func bindToInterface(syscall.RawConn, string) error { return errNeedsLinux }

func ForgetNeighbour(netip.Addr) error { return errNeedsLinux }
