//go:build !linux

package tablet

import (
	"errors"
	"net/netip"
	"syscall"
	"time"
)

var errNeedsLinux = errors.New("this needs Linux")

func bindToInterface(syscall.RawConn, string) error { return errNeedsLinux }

func forgetNeighbour(netip.Addr) error { return errNeedsLinux }

func lacksRoom(string, int64) bool { return false }

func sinceBoot() (time.Duration, error) { return 0, errNeedsLinux }
