package wificheck

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/wifi"
)

const (
	passphrase = `a "b" & \1 @SSID@ $(c) #d`

	hostapdFile, supplicantFile = "etc/hostapd/wlan0.conf", "etc/wpa_supplicant/wpa_supplicant-wlan0.conf"
	routeTable                  = "proc/self/net/route"
)

var gateway = netip.MustParseAddrPort(usualGateway)

// setUp runs one of the shipped scripts, and gives the root that it has written to.
func setUp(t *testing.T, env []string, argv ...string) (root, output string, err error) {
	root = t.TempDir()
	cmd := exec.CommandContext(t.Context(), "sh", append([]string{"../../../deploy/" + argv[0]}, argv[1:]...)...)
	cmd.Env = slices.Concat(os.Environ(), []string{"DESTDIR=" + root, "ROADSIDE_PASSPHRASE=" + passphrase}, env)
	out, err := cmd.CombinedOutput()
	return root, string(out), err
}

func defaultRoute(name string) string {
	return name + "\t00000000\t0100000A\t0003\t0\t0\t0\t00000000\n"
}

// A device runs with the files that deploy/wifi/setup has written.
type device struct {
	machine
	fs      fstest.MapFS
	outputs map[string]string // by program
	links   links
}

func (d *device) write(name, text string) { d.fs[name] = &fstest.MapFile{Data: []byte(text)} }

func (d *device) edit(name, from, to string) {
	d.write(name, strings.Replace(d.read(name), from, to, 1))
}

func newDevice(t *testing.T, args ...string) *device {
	root, out, err := setUp(t, nil, append([]string{"wifi/setup"}, args...)...)
	require.NoError(t, err, out)
	d := &device{fs: fstest.MapFS{}, outputs: map[string]string{}, links: links{wifi: "wlan0", cellular: "wwan0"}}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := os.ReadFile(filepath.Join(root, name))
		d.write(name, string(text))
		if info, _ := entry.Info(); strings.Contains(string(text), passphrase) {
			require.Equal(t, fs.FileMode(0o600), info.Mode(), name)
		}
		return err
	}))
	d.machine = machine{
		files: d.fs, ask: d.askSupplicant, output: func(argv ...string) string { return d.outputs[argv[0]] },
		dial:      func(netip.AddrPort) error { return nil },
		isDaemons: func(string) bool { return strings.Contains(d.read(supplicantFile), "GROUP=roadside") },
	}
	address := wifi.Values(d.read("etc/systemd/network/10-roadside-wlan0.network"))["Address"]
	d.interfaces = []wifi.Interface{{Name: "wlan0", Addresses: []netip.Prefix{netip.MustParsePrefix(address)}}}
	for _, name := range []string{"wlan0/phy80211", "wlan0/operstate", "wwan0/operstate", "eth0/operstate"} {
		d.write("sys/class/net/"+name, "up\n")
	}
	d.write(routeTable, defaultRoute("wwan0"))
	return d
}

func (d *device) askSupplicant(_, command string) (string, error) {
	words := strings.Fields(command)
	switch value, isSet := wifi.Values(strings.ReplaceAll(d.read(supplicantFile), "\t", ""))[words[len(words)-1]]; {
	case command == "STATUS":
		return "bssid=02:00:00:00:00:01\nwpa_state=COMPLETED\n", nil
	case command == "LIST_NETWORKS":
		return "network id / ssid / bssid / flags\n0\troadside\tany\t[CURRENT]\n", nil
	case isSet:
		return value, nil
	}
	return "FAIL\n", nil
}

// requireOnly takes words of the one finding, or "" for none.
func requireOnly(t *testing.T, want string, found findings) {
	var out strings.Builder
	err := found.report(&out)
	require.Len(t, found, min(len(want), 1), out.String())
	require.Contains(t, out.String(), want)
	require.Equal(t, want != "" && !strings.HasPrefix(want, "note: "), err != nil, out.String())
}

func TestTheShippedSitePassesAndEachFaultIsNamed(t *testing.T) {
	const limited = "\t\ttcp flags syn / fin,syn,rst,ack jump syn_flood\n"
	for want, spoil := range map[string]func(*device){
		"":                               func(d *device) { d.outputs["nft"] = "\t\ttcp dport 7410 accept\n" + limited },
		"drops new connections":          func(d *device) { d.outputs["nft"] = limited + "\t\ttcp dport 7410 accept\n" },
		"no interface has the gateway's": func(d *device) { d.interfaces = nil },
		"not bridged to the backhaul":    func(d *device) { d.write(routeTable, defaultRoute("wlan0")) },
		"no configuration of hostapd":    func(d *device) { d.edit(hostapdFile, "interface=wlan0", "interface=wlan1") },
		"not on the air":                 func(d *device) { d.write("sys/class/net/wlan0/operstate", "down") },
		"has left for 300 s":             func(d *device) { d.edit(hostapdFile, "ap_max_inactivity", "#") },
		"set ap_isolate=1 in /etc/":      func(d *device) { d.edit(hostapdFile, "ap_isolate=1", "") },
		"chooses its own channel":        func(d *device) { d.edit(hostapdFile, "channel=40", "channel=acs_survey") },
		"note: wlan0 is on the radar":    func(d *device) { d.edit(hostapdFile, "channel=40", "channel=100") },
		"note: wlan0 uses WPA3":          func(d *device) { d.edit(hostapdFile, "WPA-PSK", "SAE") },
		"daemon does not answer":         func(d *device) { d.dial = func(netip.AddrPort) error { return errors.New("refused") } },
		"option max_inactivity '10'": func(d *device) { // Ours is the radio's second network, and doesn't get the first's settings.
			delete(d.fs, hostapdFile)
			d.write("var/run/hostapd-phy1.conf", "channel=36\ninterface=phy1-ap0\nap_max_inactivity=10\nbss=wlan0\nap_isolate=1\n")
		},
	} {
		d := newDevice(t, "site", "wlan0", "US", "40")
		require.Equal(t, passphrase, wifi.Values(d.read(hostapdFile))["wpa_passphrase"])
		require.Contains(t, d.read(hostapdFile), "[HT40-]")
		spoil(d)
		requireOnly(t, want, checkSite(d.machine, gateway, hostapdFiles))
	}
}

func TestTheShippedVehiclePassesAndEachFaultIsNamed(t *testing.T) {
	failing := func(err error) func(*device) {
		return func(d *device) { d.ask = func(string, string) (string, error) { return "", err } }
	}
	for want, spoil := range map[string]func(*device){
		"":                             func(d *device) { d.write("proc/sys/net/ipv4/conf/all/rp_filter", "1") },
		"no interface is on the":       func(d *device) { d.interfaces, d.links.wifi = nil, "" },
		"there is no interface wlan1":  func(d *device) { d.links.wifi = "wlan1" },
		"there is no interface wwan1":  func(d *device) { d.links.cellular = "wwan1" },
		"wlan0 has no address":         func(d *device) { d.interfaces = nil },
		"from DHCP":                    func(d *device) { d.outputs["ip"] = "inet 192.168.3.4/16 scope global dynamic wlan0" },
		"power_save off":               func(d *device) { d.outputs["iw"] = "Power save: on\n" },
		"start wpa_supplicant@wlan0":   failing(fs.ErrNotExist),
		"as root":                      failing(fs.ErrPermission),
		"the user roadside may not":    func(d *device) { d.edit(supplicantFile, "GROUP=roadside", "") },
		"set autoscan=periodic:1":      func(d *device) { d.edit(supplicantFile, "periodic:1", "periodic:30") },
		"holds on to a fading site":    func(d *device) { d.edit(supplicantFile, "simple:1:", "simple:10:") },
		"scans take seconds":           func(d *device) { d.edit(supplicantFile, "scan_freq=", "#") },
		"is tied to one site":          func(d *device) { d.edit(supplicantFile, "key_mgmt", "bssid=02:00:00:00:00:01\nkey_mgmt") },
		"whose daemon does not answer": func(d *device) { d.dial = func(netip.AddrPort) error { return errors.New("refused") } },
		"wwan0 has no IPv4 route":      func(d *device) { d.write(routeTable, "") },
		"note: eth0 is no radio": func(d *device) {
			d.interfaces, d.links.wifi = nil, "eth0"
			d.write(routeTable, defaultRoute("wwan0")+defaultRoute("eth0"))
		},
		"within the subnet of eth0": func(d *device) {
			d.interfaces = append(d.interfaces, wifi.Interface{Name: "eth0", Addresses: []netip.Prefix{netip.MustParsePrefix("192.168.77.9/24")}})
		},
		"wwan0.rp_filter=2": func(d *device) {
			d.write(routeTable, defaultRoute("eth0")+defaultRoute("wwan0"))
			d.write("proc/sys/net/ipv4/conf/all/rp_filter", "1")
		},
	} {
		d := newDevice(t, "vehicle", "wlan0", "US", "192.168.200.17", "36", "149")
		require.Contains(t, d.read(supplicantFile), "psk=\""+passphrase+"\"\n")
		require.Contains(t, d.read(supplicantFile), "scan_freq=5180 5745\n")
		spoil(d)
		requireOnly(t, want, checkTablet(d.machine, gateway, d.links))
	}
}

func TestTheTabletsFlagsComeFromItsUnitsSettings(t *testing.T) {
	const settings = "ROADSIDE_GATEWAY=10.1.0.1:7410\n#ROADSIDE_FLAGS=--wifi-interface old\nROADSIDE_FLAGS=\"--wifi-interface=wlp2s0 --cellular-interface wwan0\"\n"
	require.Equal(t, links{"10.1.0.1:7410", "wlp2s0", "wwan0"}, links{}.orAsIn(settings))
	require.Equal(t, links{"10.1.0.1:7410", "wlan9", "wwan0"}, links{wifi: "wlan9"}.orAsIn(settings))
	require.Equal(t, links{gateway: usualGateway}, links{}.orAsIn(""))
}

func TestASetUpWithBadArgumentsSaysWhyAndWritesNothing(t *testing.T) {
	for _, c := range []struct{ args, env, want string }{
		{"site wlan0 US", "", "setup site INTERFACE"},
		{"bus wlan0 US 36", "", "setup site INTERFACE"},
		{"site ../x US 36", "", "no interface's name"},
		{"site wlan0 usa 36", "", "no country's code"},
		{"site wlan0 US 6", "", "no channel"},
		{"site wlan0 US 36", "ROADSIDE_PASSPHRASE=short", "8 to 63"},
		{"site wlan0 US 36", "ROADSIDE_PASSPHRASE=two long\nlines here", "8 to 63"},
		{"vehicle wlan0 US 192.168.77.1 36", "", "no vehicle's address"},
		{"vehicle wlan0 US 192.168.1.256 36", "", "no vehicle's address"},
		{"vehicle wlan0 US 192.168.1.2 36 5180", "", "no channel"},
	} {
		root, out, err := setUp(t, []string{c.env}, strings.Fields("wifi/setup "+c.args)...)
		require.Error(t, err, c)
		require.Contains(t, out, c.want)
		written, err := os.ReadDir(root)
		require.NoError(t, err)
		require.Empty(t, written, c)
	}
}
