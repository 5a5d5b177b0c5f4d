// Package wifi speaks to wpa_supplicant and hostapd, which have the same kind of control socket.
package wifi

import (
	"crypto/rand"
	"net"
	"net/netip"
	"strings"
	"time"
)

// SupplicantDir has wpa_supplicant's socket for each interface.
const SupplicantDir = "/run/wpa_supplicant"

// Ask gives the answer to one command. That is "FAIL\n" if the program can't do it.
func Ask(socket, command string) (string, error) {
	// The answer can come to an abstract name, whatever folders this process may write to.
	conn, err := net.DialUnix("unixgram", &net.UnixAddr{Net: "unixgram", Name: "@roadside-" + rand.Text()}, &net.UnixAddr{Net: "unixgram", Name: socket})
	if err != nil {
		return "", err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Second)) // It is open.
	_, err = conn.Write([]byte(command))
	if err != nil {
		return "", err
	}
	answer := make([]byte, 8<<10)
	n, err := conn.Read(answer)
	return string(answer[:n]), err
}

// Values reads lines of KEY=VALUE, as in an answer to STATUS. The last of a key's lines counts.
func Values(text string) map[string]string {
	values := map[string]string{}
	for line := range strings.SplitSeq(text, "\n") {
		if key, value, found := strings.Cut(line, "="); found {
			values[key] = value
		}
	}
	return values
}

// An Interface is one of this machine's, with its addresses.
type Interface struct {
	Name      string
	Addresses []netip.Prefix
}

// Interfaces gives none on Android, which refuses to list them.
func Interfaces() (all []Interface) {
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		one := Interface{Name: i.Name}
		addresses, _ := i.Addrs() // It may have gone.
		for _, a := range addresses {
			if prefix, err := netip.ParsePrefix(a.String()); err == nil {
				one.Addresses = append(one.Addresses, prefix)
			}
		}
		all = append(all, one)
	}
	return all
}

// InterfaceOn names the interface on whose own network an address is: the smallest, as the kernel chooses. It is empty if there is none.
func InterfaceOn(interfaces []Interface, address netip.Addr) (name string) {
	if address.Zone() != "" {
		return address.Zone()
	}
	longest := -1
	for _, i := range interfaces {
		for _, prefix := range i.Addresses {
			if prefix.Contains(address) && prefix.Bits() > longest {
				name, longest = i.Name, prefix.Bits()
			}
		}
	}
	return name
}
