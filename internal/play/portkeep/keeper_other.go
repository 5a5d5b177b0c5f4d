//go:build !linux

package portkeep

import (
	"errors"
	"net"
	"syscall"
)

var errNeedsLinux = errors.New("keeping it needs Linux")

type keeper struct{}

func takeOver(string) (net.Listener, []unfinished) { return nil, nil }
func startKeeper(net.Listener) (*keeper, error)    { return nil, errNeedsLinux }
func hasUnsent(syscall.Conn) bool                  { return false }
func written(syscall.Conn) (uint64, error)         { return 0, errNeedsLinux }

func (*keeper) hold(uint64, syscall.Conn, answer) error { return errNeedsLinux }
func (*keeper) drop(uint64)                             {}
func (*keeper) leave()                                  {}
