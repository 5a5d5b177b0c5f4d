// Package portkeep keeps a TCP port open while its program restarts, so that clients wait in the
// kernel's queue and are not refused.
//
// The program starts a second copy of itself, the keeper, which only holds the listening socket. When the
// program has ended, the keeper hands the socket to the next one of the same user that asks for that
// address, or ends by itself. On other systems than Linux there is no keeper.
package portkeep

import (
	"context"
	"log/slog"
	"net"
	"sync"

	"velmora.example/roadside.git/internal/wire"
)

// Port is a listener that outlasts its process.
type Port struct {
	net.Listener
	once sync.Once
	// keeper is nil until there is one. Closing it tells the keeper that this program has ended.
	keeper net.Conn
}

// Listen takes a port over from its keeper, or else opens it. A new port gets a keeper with its first client.
func Listen(ctx context.Context, address string) (*Port, error) {
	kept := takeOver(address)
	if kept != nil {
		p := &Port{Listener: kept}
		p.once.Do(p.keep)
		return p, nil
	}
	listener, err := wire.Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return &Port{Listener: listener}, nil
}

// Accept implements net.Listener.
func (p *Port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err == nil {
		p.once.Do(p.keep)
	}
	return conn, err
}

func (p *Port) keep() {
	var err error
	p.keeper, err = startKeeper(p.Listener)
	if err != nil {
		slog.Warn("a restart would refuse this port's clients", "address", p.Addr(), "error", err)
	}
}

// Leave leaves the port to the next program, as the end of the process does. Close only stops accepting.
func (p *Port) Leave() {
	p.once.Do(func() {})
	_ = p.Close() // It may be closed already.
	if p.keeper != nil {
		p.keeper.Close()
	}
}
