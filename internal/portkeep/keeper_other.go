//go:build !linux

package portkeep

import (
	"errors"
	"net"
)

func takeOver(string) net.Listener { return nil }

func startKeeper(net.Listener) (net.Conn, error) { return nil, errors.New("keeping it needs Linux") }
