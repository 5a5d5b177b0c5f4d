package wificheck

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/base/wifi"
)

const (
	// tabletSettings is where the shipped unit takes its flags from.
	tabletSettings = "/etc/roadside/tablet.env"
	// mostChannels keeps a scan under half a second.
	mostChannels = 6
)

// links are the tablet's flags of the same names.
type links struct{ gateway, wifi, cellular string }

// Tablet is the check of a tablet, or of a vehicle's box.
func Tablet() *cobra.Command {
	var given links
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Say what is wrong with this device's Wi-Fi and routes, and how to mend it",
		Long: `Check looks at the interfaces, their routes and the running wpa_supplicant. It changes nothing, and needs no site in range.
A flag that is left out is taken from ` + tabletSettings + `. Run it as root. It exits with status 1 if it finds a fault.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			m := thisMachine(cmd.Context())
			l := given.orAsIn(m.read(tabletSettings))
			gateway, err := parseGateway(l.gateway)
			if err != nil {
				return err
			}
			return checkTablet(m, gateway, l).report(cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&given.gateway, "gateway", "", "the `IP:PORT` of every site (default: "+usualGateway+")")
	cmd.Flags().StringVar(&given.wifi, "wifi-interface", "", "network `interface` for the gateway")
	cmd.Flags().StringVar(&given.cellular, "cellular-interface", "", "network `interface` for the origin")
	return cmd
}

func (l links) orAsIn(settings string) links {
	values := wifi.Values(settings)
	flag := func(name string) (value string) {
		for _, match := range regexp.MustCompile(`--`+name+`[= ]+([^\s"']+)`).FindAllStringSubmatch(values["ROADSIDE_FLAGS"], -1) {
			value = match[1]
		}
		return value
	}
	return links{
		gateway: cmp.Or(l.gateway, flag("gateway"), strings.Trim(values["ROADSIDE_GATEWAY"], `"' `), usualGateway),
		wifi:    cmp.Or(l.wifi, flag("wifi-interface")), cellular: cmp.Or(l.cellular, flag("cellular-interface")),
	}
}

func checkTablet(m machine, gateway netip.AddrPort, l links) (f findings) {
	const setUp = "give the radio a fixed address on that subnet, as deploy/wifi/setup does."
	onSubnet := wifi.InterfaceOn(m.interfaces, gateway.Addr())
	switch name := cmp.Or(l.wifi, onSubnet); {
	case name == "":
		f.wrong(fmt.Sprintf("no interface is on the subnet of the gateway, %s", gateway.Addr()), setUp+" Behind the vehicle's own router, give --wifi-interface.")
	case !m.has(name, ""):
		f.wrong("there is no interface "+name, "give --wifi-interface one that \"ip link\" lists.")
	case !m.has(name, "phy80211"):
		f.note(name + " is no radio, so the vehicle's own router must scan and roam, and the tablet can't make it leave a site that doesn't serve")
		if onSubnet != name && !slices.ContainsFunc(m.routes(), func(r route) bool { return r.via == name && r.isViaRouter }) {
			f.wrong(name+" has no route through that router", fmt.Sprintf("ip route add %s via ROUTER dev %s, and keep that in the network's settings.", gateway.Addr(), name))
		}
	default:
		if onSubnet == "" {
			f.wrong(fmt.Sprintf("%s has no address on the subnet of the gateway, %s", name, gateway.Addr()), setUp)
		} else if onSubnet != name {
			f.wrong(fmt.Sprintf("the gateway, %s, is within the subnet of %s", gateway.Addr(), onSubnet), "move that interface to another, such as 10.42.0.0/24.")
		}
		f.checkStation(m, name, gateway)
	}
	if l.cellular != "" {
		f.checkCellular(m, l.cellular)
	}
	return f
}

func (f *findings) checkStation(m machine, name string, gateway netip.AddrPort) {
	if gateway.Addr().Is4() && strings.Contains(m.output("ip", "-4", "address", "show", "dev", name), " dynamic ") {
		f.wrong(name+" has its address from DHCP, which takes seconds of each contact", "give it a fixed one, as deploy/wifi/setup does.")
	}
	if strings.Contains(m.output("iw", "dev", name, "get", "power_save"), ": on") {
		f.wrong(name+" sleeps between beacons, which delays the sites' answers", "iw dev "+name+" set power_save off, at each start.")
	}

	socket := path.Join(wifi.SupplicantDir, name)
	const openSocket = "ctrl_interface=DIR=" + wifi.SupplicantDir + " GROUP=roadside"
	status, err := m.ask(socket, "STATUS")
	if errors.Is(err, fs.ErrPermission) {
		f.wrong("this user may not ask wpa_supplicant", "run the check as root.")
		return
	}
	if err != nil {
		f.wrong("wpa_supplicant does not answer at "+socket, "start wpa_supplicant@"+name+", with "+openSocket+". NetworkManager and iwd must leave the radio alone.")
		return
	}
	if !m.isDaemons(socket) {
		f.wrong("the user roadside may not use "+socket+", so the tablet can't leave a site that doesn't serve", inSupplicant("set "+openSocket))
	}
	f.checkScans(func(command string) string {
		answer, _ := m.ask(socket, command) // What it can't tell is not set.
		return strings.Trim(strings.TrimSuffix(answer, "FAIL\n"), "\"\n")
	})
	if joined := wifi.Values(status); joined["wpa_state"] != "COMPLETED" {
		f.note("no site is joined, so the network's name, passphrase and channels were not tried")
	} else if err := m.dial(gateway); err != nil {
		f.wrong(fmt.Sprintf("%s has joined %s, whose daemon does not answer (%v)", name, joined["bssid"], err), "run \"roadside-ap check\" on that site.")
	}
}

func inSupplicant(change string) string {
	return change + " in wpa_supplicant's configuration, and restart it."
}

// checkScans takes a way to wpa_supplicant.
func (f *findings) checkScans(ask func(command string) string) {
	if ask("GET autoscan") != "periodic:1" {
		f.wrong("between sites the radio does not scan every second, so it finds them late", inSupplicant("set autoscan=periodic:1"))
	}
	enabled := 0
	for line := range strings.Lines(ask("LIST_NETWORKS")) {
		fields := strings.Split(line, "\t")
		if _, err := strconv.Atoi(fields[0]); err != nil || len(fields) < 2 || strings.Contains(line, "[DISABLED]") {
			continue
		}
		enabled++
		network, get := "the network \""+fields[1]+"\"", func(key string) string { return ask("GET_NETWORK " + fields[0] + " " + key) }
		if n := len(strings.Fields(get("scan_freq"))); n == 0 || n > mostChannels {
			f.wrong(fmt.Sprintf("%s is looked for on more than %d channels, so scans take seconds", network, mostChannels),
				inSupplicant("list only the sites' frequencies in its scan_freq"))
		}
		if bgscan := cmp.Or(get("bgscan"), ask("GET bgscan")); !strings.HasPrefix(bgscan, "simple:1:") && !strings.HasPrefix(bgscan, "learn:1:") {
			f.wrong(network+" holds on to a fading site, without looking for the next every second", inSupplicant(`set its bgscan="simple:1:-70:300"`))
		}
		if bssid := get("bssid"); bssid != "" {
			f.wrong(network+" is tied to one site, "+bssid, inSupplicant("delete its bssid"))
		}
		f.noteKeys(network, get("key_mgmt"))
	}
	if enabled == 0 {
		f.wrong("wpa_supplicant has no network to join", "run deploy/wifi/setup.")
	}
}

func (f *findings) checkCellular(m machine, name string) {
	if !m.has(name, "") {
		f.wrong("there is no interface "+name, "connect the modem, or give --cellular-interface one that \"ip link\" lists.")
		return
	}
	routes := m.routes()
	if !slices.ContainsFunc(routes, func(r route) bool { return r.via == name && (r.isDefault || r.isViaRouter) }) {
		f.wrong(name+" has no IPv4 route beyond its own subnet, so the origin may be out of reach", "connect the modem, and give it a default route.")
		return
	}
	// The kernel lists the default route that it prefers first, and goes by the larger of the two settings.
	first := slices.IndexFunc(routes, func(r route) bool { return r.isDefault })
	filter := max(m.read("/proc/sys/net/ipv4/conf/all/rp_filter"), m.read("/proc/sys/net/ipv4/conf/"+name+"/rp_filter"))
	if first >= 0 && routes[first].via != name && filter == "1" {
		f.wrong("the kernel drops the origin's answers on "+name+", since it prefers the default route on "+routes[first].via,
			"set net.ipv4.conf."+name+".rp_filter=2 in /etc/sysctl.d, or take the default route off "+routes[first].via+".")
	}
}
