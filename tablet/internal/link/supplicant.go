package link

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/wifi"
)

// A site's radio stays up when its daemon is down, hangs or refuses everything, and wpa_supplicant goes by the signal alone.
// journal/wifi.md has the other ways.
const (
	// deadAfter is more than a join takes, and than the restart of a site's daemon.
	deadAfter = 3 * time.Second
	// refusingAfter is how long a site may refuse every chunk before it counts as not serving. A busy one admits some.
	refusingAfter = 3 * time.Second
	// The Wi-Fi is looked at every checkEvery while no site serves, or every idleCheckEvery if nobody waits for one.
	checkEvery, idleCheckEvery = time.Second, 10 * time.Second
	// scanTakes covers a scan of a network's own channels. What a longer one finds serves the next try.
	scanTakes = time.Second
	// scanEvery spares the radio of a tablet that stands at such a site with no other in range.
	scanEvery = 5 * time.Second
	// weakestDBm is the least signal at which a site is worth a roam.
	weakestDBm = -82
	// ignoreTimes is how often the supplicant must be told to ignore a radio, to do so for half an hour. Told once, it goes back
	// to the stronger signal after 10 s. It forgets the list whenever no other radio is in range, so the tablet is never stranded.
	ignoreTimes = 3
)

// service is what a site does for this tablet, from worst to best.
type service int

const (
	// silent is a site that does not answer, or does not welcome the tablet.
	silent service = iota
	// refusing is one that gives no chunk. It still passes on look-ups and news.
	refusing
	serving
)

// retryAfter is when a site that was no better is tried again, by what the present one does. It may have been mended.
var retryAfter = [...]time.Duration{silent: time.Minute, refusing: 5 * time.Minute}

// LeaveDeadSites has the Wi-Fi roam away from each access point that doesn't serve, until the tablet stops. It never
// disconnects, and leaves alone a Wi-Fi that the gateway is not on, such as a vehicle's own.
func (l *Links) LeaveDeadSites(gateway string) {
	at, err := netip.ParseAddrPort(gateway)
	if err != nil || at.Addr().IsLoopback() {
		return
	}
	var warn sync.Once
	ask := func(command string) string {
		name := wifi.InterfaceOn(wifi.Interfaces(), at.Addr())
		if name == "" {
			return ""
		}
		answer, err := wifi.Ask(filepath.Join(wifi.SupplicantDir, name), command)
		if errors.Is(err, fs.ErrPermission) {
			warn.Do(func() {
				slog.Warn("the tablet can't leave an access point that is down: let its user use wpa_supplicant's socket", "error", err)
			})
		}
		return answer
	}
	(&leaver{ask: ask, service: l.service, moved: l.Need.Moved}).run(l.Need.Within(l.cfg.Tasks.Life))
}

func (l *Links) service() service {
	switch s := l.InRange(); {
	case s == nil || !s.welcomed.Load():
		return silent
	case s.Client.RefusingFor() >= refusingAfter:
		return refusing
	}
	return serving
}

// A finding is what a site did when the tablet last tried it.
type finding struct {
	service
	at time.Time
}

// A leaver watches the Wi-Fi while no site serves.
type leaver struct {
	// ask is a way to wpa_supplicant, whose answer is empty if there is none.
	ask     func(command string) string
	service func() service
	// moved is told when the Wi-Fi has left a site that didn't serve.
	moved func()

	found map[string]finding
}

func (l *leaver) run(ctx context.Context) {
	var joined string
	var since, scanned time.Time
	l.found = map[string]finding{}
	for apapi.Rest(ctx, checkEvery, idleCheckEvery) {
		radio, _, s := l.look()
		if radio != joined {
			if joined != "" && s != serving {
				l.moved()
			}
			joined, since = radio, time.Now()
		}
		if joined == "" || s == silent && time.Since(since) < deadAfter || time.Since(scanned) < scanEvery {
			continue
		}
		scanned = time.Now()
		l.ask("BSS_FLUSH 0") // The supplicant and the kernel both remember sites that are long past.
		l.ask("SCAN TYPE=ONLY only_new=1")
		pause.For(ctx, scanTakes)
		if radio, network, s := l.look(); radio == joined {
			l.leave(radio, network, s)
		}
	}
}

// look names the radio that is joined, unless its site serves. It forgets the findings that no longer hold.
func (l *leaver) look() (radio, network string, s service) {
	s = l.service()
	maps.DeleteFunc(l.found, func(_ string, f finding) bool { return time.Since(f.at) >= retryAfter[refusing] })
	if s != serving || len(l.found) > 0 {
		radio, network = joinedIn(l.ask("STATUS"))
	}
	if s == serving {
		delete(l.found, radio)
		return "", "", s
	}
	return radio, network, s
}

// leave roams to the strongest radio of the last scan that may do better than the joined one, if there is any.
func (l *leaver) leave(joined, network string, s service) {
	l.found[joined] = finding{s, time.Now()}
	next := strongestOf(network, l.ask("SCAN_RESULTS"), func(radio string) bool {
		f, isKnown := l.found[radio]
		return !isKnown || f.service > s || time.Since(f.at) >= retryAfter[s]
	})
	if next == "" {
		return
	}
	slog.Info("leaving an access point that doesn't serve", "bssid", joined, "for", next, "answers", s != silent)
	l.found[next] = finding{silent, time.Now()} // until it serves, since it may not even let the radio join
	for range ignoreTimes {
		l.ask("BLACKLIST " + joined) // Later releases know this name too.
	}
	l.ask("ROAM " + next)
}

// joinedIn gives the BSSID and the network's name in an answer to STATUS. They are empty unless the Wi-Fi is joined.
func joinedIn(status string) (radio, network string) {
	values := wifi.Values(status)
	if values["wpa_state"] != "COMPLETED" {
		return "", ""
	}
	return values["bssid"], values["ssid"]
}

// strongestOf gives the BSSID of a network's best radio in a scan's results, of those that are worth a try.
func strongestOf(network, results string, isWorthATry func(radio string) bool) (best string) {
	const bssid, signal, ssid = 0, 2, 4
	bestSignal := weakestDBm - 1
	for line := range strings.SplitSeq(results, "\n") {
		fields := strings.Split(line, "\t")
		if len(fields) <= ssid || fields[ssid] != network || !isWorthATry(fields[bssid]) {
			continue
		}
		dBm, err := strconv.Atoi(fields[signal])
		if err == nil && dBm > bestSignal {
			best, bestSignal = fields[bssid], dBm
		}
	}
	return best
}
