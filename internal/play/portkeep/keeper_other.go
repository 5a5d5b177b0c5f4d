//go:build !linux

package portkeep

import (
	"errors"
	"net"
	"os"
	"syscall"
)

var errNeedsLinux = errors.New("keeping it needs Linux")

type keeper struct{}

func inherit(string) (*keeper, net.Listener, []unfinished, error) {
	return nil, nil, nil, errNeedsLinux
}

func startKeeper(net.Listener) (*keeper, error) { return nil, errNeedsLinux }
func hasUnsent(syscall.Conn) bool               { return false }
func written(syscall.Conn) (uint64, error)      { return 0, errNeedsLinux }
func peek(syscall.Conn) ([]byte, error)         { return nil, errNeedsLinux }
func discardUnread(syscall.Conn)                {}

func (*keeper) accept(uint64) (net.Conn, error)         { return nil, errNeedsLinux }
func (*keeper) hold(uint64, syscall.Conn, answer) error { return errNeedsLinux }
func (*keeper) attach(uint64, []byte) error             { return errNeedsLinux }
func (*keeper) attachFile(uint64, *os.File) error       { return errNeedsLinux }
func (*keeper) drop(uint64)                             {}
func (*keeper) hasEnded() bool                          { return false }
func (*keeper) leave()                                  {}
func (*keeper) end()                                    {}

// A bell always rings, and leaves the waiting to the listener.
type bell struct{}

func newBell(net.Listener) (*bell, error) { return new(bell), nil }

func (*bell) rings() bool  { return true }
func (*bell) await() error { return nil }
func (*bell) close()       {}
