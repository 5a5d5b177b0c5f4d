package wificheck

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/base/wifi"
)

// longestInactivity keeps a site within a radio's 128 stations while two vehicles pass it in a second.
const longestInactivity = 30

// hostapdFiles are where Debian keeps hostapd's configurations, and where OpenWrt writes them.
var hostapdFiles = []string{"/etc/hostapd/*.conf", "/var/run/hostapd-*.conf"}

// Site is the check of an access point.
func Site() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Say what is wrong with this site's Wi-Fi, and how to mend it",
		Long: `Check looks at the gateway's address, hostapd, the firewall and the running daemon. It changes nothing.
Run it as root. It exits with status 1 if it finds a fault.`,
		Args: cobra.NoArgs,
	}
	address := cmd.Flags().String("gateway", usualGateway, "the `IP:PORT` at which tablets reach every site")
	file := cmd.Flags().String("hostapd", "", "hostapd's configuration `file` (default: "+strings.Join(hostapdFiles, " and ")+")")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		gateway, err := parseGateway(*address)
		if err != nil {
			return err
		}
		patterns := hostapdFiles
		if *file != "" {
			path, err := filepath.Abs(*file)
			if err != nil {
				return err
			}
			patterns = []string{path}
		}
		return checkSite(thisMachine(cmd.Context()), gateway, patterns).report(cmd.OutOrStdout())
	}
	return cmd
}

func checkSite(m machine, gateway netip.AddrPort, hostapdFiles []string) (f findings) {
	f.checkFirewall(m, gateway.Port())
	at := slices.IndexFunc(m.interfaces, func(i wifi.Interface) bool {
		return slices.ContainsFunc(i.Addresses, func(p netip.Prefix) bool { return p.Addr() == gateway.Addr().WithZone("") })
	})
	if at < 0 {
		f.wrong(fmt.Sprintf("no interface has the gateway's address, %s", gateway.Addr()),
			"run deploy/wifi/setup or deploy/openwrt/setup-wifi, and start what it names. If your sites have another address, give --gateway.")
		return f
	}
	name := m.interfaces[at].Name
	if slices.ContainsFunc(m.routes(), func(r route) bool { return r.via == name && r.isViaRouter }) {
		f.wrong(name+" has the gateway's address and also leads to a router, so sites may clash, and vehicles' own routers are slow to find this one",
			"give the Wi-Fi a network of its own, which is not bridged to the backhaul.")
	}
	radios := radiosOn(m, name, hostapdFiles)
	if radios == nil {
		f.wrong("no configuration of hostapd that can be read is for "+name+", which has the gateway's address",
			"run this as root, name the file with --hostapd, or make one with deploy/wifi/setup.")
	}
	for _, radio := range radios {
		f.checkRadio(m, radio)
	}
	if err := m.dial(gateway); err != nil {
		f.wrong(fmt.Sprintf("the daemon does not answer at the gateway (%v)", err), "start roadside-ap, with a --listen that covers that address, and read its log.")
	}
	return f
}

// A radio is one network of hostapd's.
type radio struct {
	file, name string
	settings   map[string]string
}

var beginsNetwork = regexp.MustCompile(`(?m)^bss=`)

// radiosOn gives those that are an interface, or are in it as a bridge.
func radiosOn(m machine, name string, patterns []string) (radios []radio) {
	for _, pattern := range patterns {
		files, _ := fs.Glob(m.files, pattern[1:]) // A bad pattern matches none.
		for _, file := range files {
			// A further network's first line names its interface. It shares only the channel with the first.
			parts := strings.Split(beginsNetwork.ReplaceAllString(m.read(file), "\x00interface="), "\x00")
			for _, part := range parts {
				settings := map[string]string{"channel": wifi.Values(parts[0])["channel"]}
				maps.Copy(settings, wifi.Values(part))
				if own := settings["interface"]; own == name || settings["bridge"] == name || own != "" && m.has(name, "brif/"+own) {
					radios = append(radios, radio{"/" + file, own, settings})
				}
			}
		}
	}
	return radios
}

func (f *findings) checkRadio(m machine, r radio) {
	set := func(line, option string) string {
		if strings.HasPrefix(r.file, "/var/run/") {
			return "set the option " + option + " on its wifi-iface in /etc/config/wireless, and run: wifi reload"
		}
		return "set " + line + " in " + r.file + ", and restart hostapd."
	}
	if m.read("/sys/class/net/"+r.name+"/operstate") != "up" {
		f.wrong(r.name+" is not on the air", "start hostapd with "+r.file+", and read its log. On a radar channel it first listens for a minute or more.")
	}
	if seconds, _ := strconv.Atoi(cmp.Or(r.settings["ap_max_inactivity"], "300")); seconds > longestInactivity {
		f.wrong(fmt.Sprintf("%s keeps a vehicle that has left for %d s, so on a busy street it fills up and turns others away", r.name, seconds),
			set("ap_max_inactivity=10", "max_inactivity '10'"))
	}
	if r.settings["ap_isolate"] != "1" {
		f.wrong(r.name+" lets vehicles reach each other", set("ap_isolate=1", "isolate '1'"))
	}
	switch channel, _ := strconv.Atoi(r.settings["channel"]); {
	case channel == 0:
		f.wrong(r.name+" chooses its own channel, which vehicles may not scan", "give it one of the channels that the vehicles were set up with.")
	case channel >= 52 && channel <= 144:
		f.note(fmt.Sprintf("%s is on the radar channel %d, where a join takes about 1 s longer", r.name, channel))
	}
	f.noteKeys(r.name, r.settings["wpa_key_mgmt"])
}

// checkFirewall knows OpenWrt's, which limits all new connections before it looks at any rule of the operator's.
func (f *findings) checkFirewall(m machine, port uint16) {
	before, _, isLimited := strings.Cut(m.output("nft", "list", "chain", "inet", "fw4", "input"), "jump syn_flood")
	if isLimited && !regexp.MustCompile(fmt.Sprintf(`tcp dport %d\b.* accept`, port)).MatchString(before) {
		f.wrong("the firewall drops new connections beyond a limit, by default 25 a second, so a crowd of vehicles and neighbours must wait",
			fmt.Sprintf("run deploy/openwrt/setup-wifi, or accept TCP port %d in a chain-pre include of the chain input.", port))
	}
}
