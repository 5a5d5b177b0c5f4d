package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

func bindToInterface(socket syscall.RawConn, name string) error {
	var bindErr error
	err := socket.Control(func(fd uintptr) { bindErr = unix.BindToDevice(int(fd), name) })
	if bindErr != nil {
		return fmt.Errorf("bind to the interface %q: %w", name, bindErr)
	}
	return err
}

// ForgetNeighbour does what "ip neighbour flush to ADDRESS" does.
func ForgetNeighbour(address netip.Addr) error {
	table, err := syscall.NetlinkRIB(unix.RTM_GETNEIGH, unix.AF_UNSPEC)
	if err != nil {
		return err
	}
	entries, err := syscall.ParseNetlinkMessage(table)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Header.Type == unix.RTM_NEWNEIGH && isLearned(entry.Data, address) {
			err = errors.Join(err, deleteNeighbour(entry.Data))
		}
	}
	return err
}

// isLearned reports whether an entry is for the address, and was not set by hand.
func isLearned(entry []byte, address netip.Addr) bool {
	var head struct {
		Neighbour unix.NdMsg
		// The kernel puts the address first among the attributes.
		First unix.RtAttr
	}
	n, err := binary.Decode(entry, binary.NativeEndian, &head)
	if err != nil || head.Neighbour.State&(unix.NUD_PERMANENT|unix.NUD_NOARP) != 0 {
		return false
	}
	want := address.AsSlice()
	return head.First.Type == unix.NDA_DST && int(head.First.Len) == unix.SizeofRtAttr+len(want) && bytes.HasPrefix(entry[n:], want)
}

// deleteNeighbour takes an entry as the kernel listed it.
func deleteNeighbour(entry []byte) error {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	header := unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(entry)), Type: unix.RTM_DELNEIGH, Flags: unix.NLM_F_REQUEST | unix.NLM_F_ACK}
	request, err := binary.Append(nil, binary.NativeEndian, header)
	if err != nil {
		return err
	}
	if err := unix.Sendto(socket, slices.Concat(request, entry), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return err
	}
	// The kernel has answered by now: a header, then the negative of an error number.
	var answer [unix.SizeofNlMsghdr + 4]byte
	if _, _, err := unix.Recvfrom(socket, answer[:], unix.MSG_DONTWAIT); err != nil {
		return err
	}
	failure := syscall.Errno(-int32(binary.NativeEndian.Uint32(answer[unix.SizeofNlMsghdr:])))
	if failure == 0 || failure == unix.ENOENT {
		return nil
	}
	return failure
}
