package link

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
)

// A site's radio stays up when its daemon is down or hangs, and wpa_supplicant goes by the signal alone.
// journal/bugs/tablet-stays-with-a-dead-site.md has the other ways.
const (
	supplicantDir = "/run/wpa_supplicant"
	// deadAfter is more than a join takes, and than the restart of a site's daemon.
	deadAfter = 3 * time.Second
	// The Wi-Fi is looked at every checkEvery while no site answers, or every idleCheckEvery if nobody waits for one.
	checkEvery, idleCheckEvery = time.Second, 10 * time.Second
	// scanTakes covers a scan of a network's own channels. What a longer one finds serves the next try.
	scanTakes = time.Second
	// scanEvery spares the radio of a tablet that stands at a dead site with no other in range.
	scanEvery = 5 * time.Second
	// shunFor is how long the tablet does not go back to one that it has found dead.
	shunFor = time.Minute
)

// LeaveDeadSites has the Wi-Fi roam away from each access point that doesn't serve, until the tablet stops. It never
// disconnects, and leaves alone a Wi-Fi that the gateway is not on, such as a vehicle's own.
func (l *Links) LeaveDeadSites(gateway string) {
	at, err := netip.ParseAddrPort(gateway)
	if err != nil || at.Addr().IsLoopback() {
		return
	}
	var warn sync.Once
	ask := func(command string) string {
		answer, err := askSupplicant(filepath.Join(supplicantDir, interfaceOn(at.Addr())), command)
		if errors.Is(err, fs.ErrPermission) {
			warn.Do(func() {
				slog.Warn("the tablet can't leave an access point that is down: let its user use wpa_supplicant's socket", "error", err)
			})
		}
		return answer
	}
	leaveDeadSites(l.Need.Within(l.cfg.Tasks.Life), ask, func() bool { return l.InRange() != nil })
}

// leaveDeadSites takes a way to wpa_supplicant, whose answer is empty if there is none.
func leaveDeadSites(ctx context.Context, ask func(command string) string, isServed func() bool) {
	var joined string
	var since, scanned time.Time
	dead := map[string]time.Time{}
	for apapi.Rest(ctx, checkEvery, idleCheckEvery) {
		var radio, network string
		if !isServed() {
			radio, network = joinedIn(ask("STATUS"))
		}
		if radio != joined {
			joined, since = radio, time.Now()
		}
		if joined == "" || time.Since(since) < deadAfter || time.Since(scanned) < scanEvery {
			continue
		}
		scanned = time.Now()
		ask("SCAN TYPE=ONLY")
		pause.For(ctx, scanTakes)
		dead[joined] = time.Now()
		maps.DeleteFunc(dead, func(_ string, found time.Time) bool { return time.Since(found) > shunFor })
		next := strongestOf(network, ask("SCAN_RESULTS"), dead)
		if next != "" && !isServed() {
			slog.Info("leaving an access point that doesn't answer", "bssid", joined, "for", next)
			ask("BLACKLIST " + joined) // It would go back to the stronger signal. Later releases know this name too.
			ask("ROAM " + next)
		}
	}
}

// joinedIn gives the BSSID and the network's name in an answer to STATUS. They are empty unless the Wi-Fi is joined.
func joinedIn(status string) (radio, network string) {
	values := map[string]string{}
	for line := range strings.SplitSeq(status, "\n") {
		key, value, _ := strings.Cut(line, "=")
		values[key] = value
	}
	if values["wpa_state"] != "COMPLETED" {
		return "", ""
	}
	return values["bssid"], values["ssid"]
}

// strongestOf gives the BSSID of a network's best radio in a scan's results, of those that have not been found dead.
func strongestOf(network, results string, dead map[string]time.Time) (best string) {
	const bssid, signal, ssid = 0, 2, 4
	var bestSignal int
	for line := range strings.SplitSeq(results, "\n") {
		fields := strings.Split(line, "\t")
		if len(fields) <= ssid || fields[ssid] != network || !dead[fields[bssid]].IsZero() {
			continue
		}
		dBm, err := strconv.Atoi(fields[signal])
		if err == nil && (best == "" || dBm > bestSignal) {
			best, bestSignal = fields[bssid], dBm
		}
	}
	return best
}

// interfaceOn names the interface on whose own network an address is. It is empty if there is none.
func interfaceOn(address netip.Addr) string {
	if address.Zone() != "" {
		return address.Zone()
	}
	interfaces, _ := net.Interfaces() // Android refuses, and has no such socket either.
	for _, i := range interfaces {
		own, _ := i.Addrs()
		if slices.ContainsFunc(own, func(a net.Addr) bool {
			prefix, _ := netip.ParsePrefix(a.String())
			return prefix.Contains(address)
		}) {
			return i.Name
		}
	}
	return ""
}

func askSupplicant(socket, command string) (string, error) {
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
