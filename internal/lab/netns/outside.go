package netns

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
)

const outsideVariable = "ROADSIDE_OUTSIDE_SOCKET"

// outside is what a process leaves for itself as it enters its namespaces.
type outside struct {
	Descriptor int
	Peers      []netip.AddrPort
}

// EnterWithSocket is Enter for a process that must still reach other machines. It gives the addresses of
// the peers, which are host:port, and a UDP socket that is bound to this one of them in the machine's own network.
func EnterWithSocket(peers []string, this int) (*net.UDPConn, []netip.AddrPort, error) {
	if os.Getenv(insideVariable) == "" {
		if err := leaveSocket(peers, this); err != nil {
			return nil, nil, err
		}
		return nil, nil, Enter()
	}
	var left outside
	if err := json.Unmarshal([]byte(os.Getenv(outsideVariable)), &left); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", outsideVariable, err)
	}
	file := os.NewFile(uintptr(left.Descriptor), "the outside socket")
	conn, err := net.FilePacketConn(file)
	socket, _ := conn.(*net.UDPConn)
	return socket, left.Peers, errors.Join(err, file.Close())
}

func leaveSocket(peers []string, this int) error {
	var left outside
	for _, peer := range peers {
		address, err := net.ResolveUDPAddr("udp4", peer)
		if err != nil {
			return err
		}
		left.Peers = append(left.Peers, netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()))
	}
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(left.Peers[this]))
	if err != nil {
		return err
	}
	defer socket.Close()
	file, err := socket.File()
	if err != nil {
		return err
	}
	defer file.Close()
	if left.Descriptor, err = syscall.Dup(int(file.Fd())); err != nil { // Only a bare copy outlasts exec.
		return os.NewSyscallError("dup", err)
	}
	text, err := json.Marshal(left)
	if err != nil {
		return err
	}
	return os.Setenv(outsideVariable, string(text))
}
