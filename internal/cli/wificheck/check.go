// Package wificheck is the command "check" of a site and of a tablet. It says what is wrong with the device's Wi-Fi
// and network, and how to mend it. It changes nothing.
package wificheck

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/user"
	"path"
	"strconv"
	"strings"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/wifi"
)

const (
	// usualGateway is the one that deploy/ sets up.
	usualGateway = "192.168.77.1:7410"
	patience     = 3 * time.Second
)

// A machine is all that a check may look at.
type machine struct {
	files      fs.FS
	interfaces []wifi.Interface
	// ask is as wifi.Ask.
	ask func(socket, command string) (string, error)
	// output runs a program. It is empty if the machine has no such program, or that fails.
	output func(argv ...string) string
	dial   func(netip.AddrPort) error
	// isDaemons reports whether the user of the shipped units may write to a file. It is true if there is no such user.
	isDaemons func(path string) bool
}

func thisMachine(ctx context.Context) machine {
	return machine{
		files: os.DirFS("/"), interfaces: wifi.Interfaces(), ask: wifi.Ask, isDaemons: isDaemons,
		output: func(argv ...string) string {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			out, _ := exec.CommandContext(ctx, argv[0], argv[1:]...).Output()
			return string(out)
		},
		dial: func(to netip.AddrPort) error {
			conn, err := (&net.Dialer{Timeout: patience}).DialContext(ctx, "tcp", to.String())
			if err != nil {
				return err
			}
			return conn.Close()
		},
	}
}

func isDaemons(path string) bool {
	daemon, userErr := user.Lookup("roadside")
	info, err := os.Stat(path)
	if userErr != nil || err != nil {
		return true
	}
	groups, _ := daemon.GroupIds() // Its own is always among them.
	stat := info.Sys().(*syscall.Stat_t)
	for _, group := range append(groups, daemon.Gid) {
		if group == strconv.Itoa(int(stat.Gid)) && info.Mode()&0o020 != 0 {
			return true
		}
	}
	return daemon.Uid == strconv.Itoa(int(stat.Uid)) || info.Mode()&0o002 != 0
}

// read is empty for a file that can't be read.
func (m machine) read(name string) string {
	text, _ := fs.ReadFile(m.files, strings.TrimPrefix(name, "/"))
	return strings.TrimSpace(string(text))
}

// has reports whether an interface has an entry in sysfs, or with "" whether it exists.
func (m machine) has(name, entry string) bool {
	_, err := fs.Stat(m.files, path.Join("sys/class/net", name, entry))
	return err == nil
}

type route struct {
	via                    string
	isDefault, isViaRouter bool
}

func (m machine) routes() (routes []route) {
	const name, destination, router, mask, zero = 0, 1, 2, 7, "00000000"
	for line := range strings.Lines(m.read("/proc/self/net/route")) {
		if f := strings.Fields(line); len(f) > mask && f[name] != "Iface" {
			routes = append(routes, route{f[name], f[destination] == zero && f[mask] == zero, f[router] != zero})
		}
	}
	return routes
}

// A finding is a fault and its remedy. One without a remedy is only worth knowing.
type finding struct{ what, remedy string }

type findings []finding

func (f *findings) wrong(what, remedy string) { *f = append(*f, finding{what, remedy}) }
func (f *findings) note(what string)          { *f = append(*f, finding{what: what}) }

// report prints them, and gives an error if there is a fault.
func (f findings) report(out io.Writer) error {
	faults := 0
	for _, one := range f {
		if one.remedy == "" {
			fmt.Fprintf(out, "note: %s.\n", one.what)
			continue
		}
		faults++
		fmt.Fprintf(out, "wrong: %s.\n  To mend it: %s\n", one.what, one.remedy)
	}
	if faults > 0 {
		return fmt.Errorf("faults in the set-up: %d", faults)
	}
	fmt.Fprintln(out, "No fault was found in the set-up.")
	return nil
}

func parseGateway(text string) (netip.AddrPort, error) {
	gateway, err := netip.ParseAddrPort(text)
	if err != nil {
		return gateway, fmt.Errorf("the gateway must be an IP address and a port, such as %s, and is %q", usualGateway, text)
	}
	return gateway, nil
}

// noteKeys takes the ways to manage keys that a radio allows.
func (f *findings) noteKeys(radio, allowed string) {
	switch {
	case strings.Contains(allowed, "PSK"):
	case strings.Contains(allowed, "SAE"):
		f.note(radio + " uses WPA3's SAE, which takes about 1 s more of each contact than a WPA2 passphrase")
	case strings.Contains(allowed, "EAP"):
		f.note(radio + " uses EAP, which takes about 0.5 s more of each contact than a WPA2 passphrase")
	}
}
