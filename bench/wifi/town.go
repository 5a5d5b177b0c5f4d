package main

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

const (
	// Radios 0 to 3 are the sites', and each has the interface wlanN.
	sites, vehicleRadio = 4, 4

	disk, archive, logs = "/mnt/disk", "/mnt/disk/archive", "/mnt/out"
	activityLog         = "/run/roadside-tablet/activity"
)

// prelude comes before every script. An emulated processor carries about 13 Mbps, so rates and sizes are about a twentieth of a
// real city's. Times are real.
const prelude = `
export PATH=/usr/local/bin:/usr/sbin:/usr/bin ROADSIDE_PASSPHRASE='on the "bed" #1'
origin=172.31.0.1 mbps=1.2 deploy=` + archive + `/deploy
# run_in NAMESPACE UNIT COMMAND...
run_in() { ns=$1 unit=$2; shift 2; systemd-run -q --collect -u $unit -p NetworkNamespacePath=/run/netns/$ns "$@"; }
# Another namespace needs a systemd-networkd of its own, which must take itself to be in a container.
networkd_in() {
	run_in $1 networkd-$1 unshare -m sh -ec 'mount -t tmpfs run /run; mount -t sysfs -o ro sys /mnt; mount --move /mnt /sys; SYSTEMD_LOG_LEVEL=err exec /lib/systemd/systemd-networkd'
}
`

func try(script string) (string, error) {
	out, err := exec.Command("sh", "-ec", prelude+script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", script, err, out)
	}
	return strings.TrimSpace(string(out)), err
}

func sh(script string) string {
	out, err := try(script)
	must(err)
	return out
}

// await repeats a script until it succeeds.
func await(script string) {
	_, err := try(script)
	for end := time.Now().Add(2 * time.Minute); err != nil && time.Now().Before(end); _, err = try(script) {
		time.Sleep(time.Second)
	}
	if err != nil {
		saveJournal("failed")
	}
	must(err)
}

// note puts a line among the daemons' logs.
func note(text string) { sh("echo '" + text + "' | systemd-cat -t bed") }

func saveJournal(name string) {
	sh("journalctl -o short-unix --no-hostname --cursor-file=/run/cursor >" + logs + "/" + name + ".journal")
}

// buildTown starts an origin and the sites as the manual says. Each has a network namespace, and the vehicle has the guest's first.
func buildTown() *air {
	sh(fmt.Sprintf("modprobe mac80211_hwsim radios=%d; udevadm settle; renice -n -10 -p $(ls /proc/%d/task)", sites+1, os.Getpid()))
	air := openAir()
	sh(`$deploy/install; cd ` + disk + `
	install -m 640 -g roadside keys/origin.pem /etc/roadside/
	install -m 644 keys/bundle.pem /etc/roadside/
	install -m 600 -o roadside keys/tablet.pem /etc/roadside/
	: >/etc/roadside/origin.env
	printf '%s\n' ROADSIDE_ORIGIN=$origin "ROADSIDE_FLAGS=--storage-gb 0.4 --radio-link-mbps $mbps --radio-ap-mbps $mbps --backhaul-mbps 1" >/etc/roadside/ap.env
	mount --mkdir --bind roadside-origin /var/lib/roadside-origin
	sed -i 's|^User=.*|&\nNetworkNamespacePath=/run/netns/origin|; s| --peers .* --node [^ ]*||' /etc/systemd/system/roadside-origin.service

	ip netns add origin
	ip -n origin link set lo up
	ip -n origin link add backhaul up type bridge
	ip -n origin addr add $origin/24 dev backhaul
	ip link add wwan0 up type veth peer cell netns origin
	ip addr add 172.31.1.2/24 dev wwan0
	ip -n origin addr add 172.31.1.1/24 dev cell
	ip -n origin link set cell up
	ip route add default via 172.31.1.1
	tc qdisc add dev wwan0 root netem delay 30ms
	tc -n origin qdisc add dev cell root netem delay 30ms rate 600kbit limit 50`)
	for i, channel := range [sites]int{36, 44, 149, 44} {
		sh(fmt.Sprintf("i=%d channel=%d", i, channel) + `
		ip netns add site$i
		iw phy phy$i set netns name site$i
		ip -n origin link add site$i up master backhaul type veth peer wan netns site$i
		ip -n site$i link set lo up
		ip -n site$i addr add 172.31.0.1$i/24 dev wan
		ip -n site$i link set wan up
		ip -n site$i route add default via $origin
		tc -n origin qdisc add dev site$i root netem delay 30ms rate 1mbit
		tc -n site$i qdisc add dev wlan$i root tbf rate ${mbps}mbit burst 8k latency 40ms

		$deploy/wifi/setup site wlan$i US $channel
		networkd_in site$i
		run_in site$i hostapd$i --nice -5 hostapd /etc/hostapd/wlan$i.conf
		mount --mkdir --bind ` + disk + `/site$i /var/lib/site$i
		cd /etc/systemd/system
		sed -E "s#(lib/|run/|Directory=)roadside-ap#\1site$i#; s#^User=.*#&\nNetworkNamespacePath=/run/netns/site$i#" roadside-ap.service >site$i.service`)
	}
	sh("systemctl daemon-reload; systemctl start roadside-origin site0 site1 site2 site3")
	for i := range sites {
		await(fmt.Sprintf("hostapd_cli -i wlan%d status | grep -x state=ENABLED; ip netns exec site%[1]d bash -c '</dev/tcp/192.168.77.1/7410'", i))
	}
	await("ROADSIDE_ORIGIN=$origin; export ROADSIDE_ORIGIN; cd " + disk + "; ip netns exec origin roadside status --wait")
	slog.Info("the origin and the sites are ready")
	return air
}

// watchProcessors gives a function that tells how busy the guest has been since.
func watchProcessors() func() float64 {
	read := func() (idle, all float64) {
		text, err := os.ReadFile("/proc/stat")
		must(err)
		for i, field := range strings.Fields(string(text))[1:9] {
			ticks, err := strconv.ParseFloat(field, 64)
			must(err)
			if all += ticks; i == 3 {
				idle = ticks
			}
		}
		return idle, all
	}
	idleBefore, allBefore := read()
	return func() float64 {
		idle, all := read()
		return 1 - (idle-idleBefore)/(all-allBefore)
	}
}
