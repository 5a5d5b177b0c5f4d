package link

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// supplicant behaves as wpa_supplicant 2.10 does. A radio's name says its network, and what its site does.
type supplicant struct {
	joined  string
	signals map[string]int
	// mended has the times from which sites serve, and broken those from which they are silent.
	mended, broken map[string]time.Time
	// arriving has the times from which radios are in range.
	arriving map[string]time.Time

	ignored      map[string]int
	ignoredUntil map[string]time.Time
	roamedTo     []string
	scans, moves int
}

func networkOf(radio string) string { return strings.Split(radio, ":")[0] }

func (w *supplicant) ask(command string) (answer string) {
	switch verb, radio, _ := strings.Cut(command, " "); {
	case verb == "STATUS" && w.joined == "":
		return "wpa_state=SCANNING\n"
	case verb == "STATUS":
		return fmt.Sprintf("bssid=%s\nfreq=5180\nssid=%s\nwpa_state=COMPLETED\n", w.joined, networkOf(w.joined))
	case verb == "SCAN":
		w.scans++
	case verb == "SCAN_RESULTS":
		answer = "bssid / frequency / signal level / flags / ssid\n"
		for radio, dBm := range w.signals {
			if time.Now().After(w.arriving[radio]) {
				answer += fmt.Sprintf("%s\t5180\t%d\t[ESS]\t%s\n", radio, dBm, networkOf(radio))
			}
		}
		return answer
	case verb == "BLACKLIST":
		w.ignored[radio]++
		w.ignoredUntil[radio] = time.Now().Add([]time.Duration{10 * time.Second, 2 * time.Minute, 30 * time.Minute}[min(w.ignored[radio], 3)-1])
	case verb == "ROAM" && strings.Contains(radio, ":gone:"):
		w.roamedTo = append(w.roamedTo, radio)
	case verb == "ROAM":
		w.join(radio)
	}
	return "OK\n"
}

func (w *supplicant) join(radio string) {
	w.joined, w.roamedTo = radio, append(w.roamedTo, radio)
	delete(w.ignored, radio)
	delete(w.ignoredUntil, radio)
}

// service first lets the supplicant go to a stronger radio by itself, as after a scan of its own.
func (w *supplicant) service() service {
	for radio, dBm := range w.signals {
		isThere := networkOf(radio) == networkOf(w.joined) && !strings.Contains(radio, ":gone:") && time.Now().After(w.arriving[radio])
		if isThere && dBm > w.signals[w.joined] && time.Now().After(w.ignoredUntil[radio]) {
			w.join(radio)
		}
	}
	since, isMended := w.mended[w.joined]
	until, breaks := w.broken[w.joined]
	switch {
	case breaks && time.Now().After(until):
		return silent
	case strings.Contains(w.joined, ":up:") || isMended && time.Now().After(since):
		return serving
	case strings.Contains(w.joined, ":refuses:"):
		return refusing
	}
	return silent
}

func (w *supplicant) standFor(t *testing.T, d time.Duration) {
	w.ignored, w.ignoredUntil = map[string]int{}, map[string]time.Time{}
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	(&leaver{ask: w.ask, service: w.service, moved: func() { w.moves++ }}).run(ctx)
}

func TestTheWiFiLeavesASiteThatDoesNotServeOnlyForAnotherOfItsNetwork(t *testing.T) {
	type signals = map[string]int
	for name, c := range map[string]struct {
		joined  string
		signals signals
		want    []string
		scans   bool
	}{
		"it serves":            {"city:up:1", signals{"city:up:1": -50, "city:up:2": -70}, nil, false},
		"out of range":         {"", nil, nil, false},
		"it is the only":       {"city:down:1", signals{"city:down:1": -50, "cafe:up:1": -40}, nil, true},
		"others are weaker":    {"city:down:1", signals{"city:down:1": -50, "city:up:2": -80, "city:up:3": -65}, []string{"city:up:3"}, true},
		"the other is too far": {"city:down:1", signals{"city:down:1": -50, "city:up:2": -86}, nil, true},
		"the next is too":      {"city:down:1", signals{"city:down:1": -50, "city:down:2": -60, "city:up:3": -70}, []string{"city:down:2", "city:up:3"}, true},
		"the next has gone":    {"city:down:1", signals{"city:down:1": -50, "city:gone:2": -60, "city:up:3": -70}, []string{"city:gone:2", "city:up:3"}, true},
		"it refuses":           {"city:refuses:1", signals{"city:refuses:1": -50, "city:up:2": -70}, []string{"city:up:2"}, true},
		"both refuse":          {"city:refuses:1", signals{"city:refuses:1": -50, "city:refuses:2": -70}, []string{"city:refuses:2"}, true},
		"the other is worse":   {"city:refuses:1", signals{"city:refuses:1": -50, "city:down:2": -70}, []string{"city:down:2", "city:refuses:1"}, true},
	} {
		// It has got there in 12 s, and is still there minutes later.
		for _, stand := range []time.Duration{12 * time.Second, 4 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				w := supplicant{joined: c.joined, signals: c.signals}
				w.standFor(t, stand)
				require.Equal(t, c.want, w.roamedTo, name)
				require.Equal(t, c.scans, w.scans > 0, name)
				require.NotContains(t, w.ignored, w.joined, name)
			})
		}
	}
}

func TestBetweenTwoDeadSitesTheWiFiRoamsSeldomAndFindsTheOneThatIsMended(t *testing.T) {
	for _, mended := range []string{"city:down:1", "city:down:2"} {
		synctest.Test(t, func(t *testing.T) {
			w := supplicant{
				joined: "city:down:1", signals: map[string]int{"city:down:1": -50, "city:down:2": -70},
				mended: map[string]time.Time{mended: time.Now().Add(10 * time.Minute)},
			}
			w.standFor(t, 11*time.Minute+10*time.Second)
			require.Equal(t, mended, w.joined)
			require.LessOrEqual(t, len(w.roamedTo), 12)
			require.GreaterOrEqual(t, w.moves, len(w.roamedTo)-1, "the dialler is told of each roam that has not yet helped")
		})
	}
}

func TestASiteThatServedAfterARoamIsTriedAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := supplicant{joined: "city:down:1", signals: map[string]int{"city:down:1": -50, "city:up:2": -70}}
		w.broken = map[string]time.Time{"city:up:3": time.Now().Add(20 * time.Second)}
		w.arriving = map[string]time.Time{"city:up:3": time.Now().Add(15 * time.Second)}
		w.signals["city:up:3"] = -60
		w.standFor(t, 27*time.Second)
		require.Equal(t, []string{"city:up:2", "city:up:3", "city:up:2"}, w.roamedTo)
	})
}
