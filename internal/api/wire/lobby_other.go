//go:build !linux

package wire

import "net"

// newLobby gives the listener as it is, so each caller waits for its turn once its hello has been parsed.
func (l Limits) newLobby(listener net.Listener, _ *room) (_ net.Listener, hadTurn func() bool) {
	return listener, nil
}
