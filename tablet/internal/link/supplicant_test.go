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

// wifi answers as wpa_supplicant does. A radio's name says its network, and whether its daemon runs.
type wifi struct {
	joined   string
	signals  map[string]int
	shunned  []string
	roamedTo []string
	scans    int
}

func (w *wifi) ask(command string) (answer string) {
	networkOf := func(radio string) string { return strings.Split(radio, ":")[0] }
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
			answer += fmt.Sprintf("%s\t5180\t%d\t[ESS]\t%s\n", radio, dBm, networkOf(radio))
		}
		return answer
	case verb == "BLACKLIST":
		w.shunned = append(w.shunned, radio)
	case verb == "ROAM":
		w.joined, w.roamedTo = radio, append(w.roamedTo, radio)
	}
	return "OK\n"
}

func TestTheWiFiLeavesASiteThatIsDownOnlyForAnotherOfItsNetwork(t *testing.T) {
	for name, c := range map[string]struct {
		wifi
		want  []string
		scans bool
	}{
		"it serves":         {wifi{joined: "city:up:1", signals: map[string]int{"city:up:1": -70, "city:up:2": -50}}, nil, false},
		"out of range":      {wifi{}, nil, false},
		"it is the only":    {wifi{joined: "city:down:1", signals: map[string]int{"city:down:1": -50, "cafe:up:1": -40}}, nil, true},
		"others are weaker": {wifi{joined: "city:down:1", signals: map[string]int{"city:down:1": -50, "city:up:2": -80, "city:up:3": -65}}, []string{"city:up:3"}, true},
		"the next is too":   {wifi{joined: "city:down:1", signals: map[string]int{"city:down:1": -50, "city:down:2": -60, "city:up:3": -70}}, []string{"city:down:2", "city:up:3"}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
			defer cancel()
			leaveDeadSites(ctx, c.ask, func() bool { return strings.Contains(c.joined, ":up:") })
			require.Equal(t, c.want, c.roamedTo, name)
			require.Equal(t, c.scans, c.wifi.scans > 0, name)
			require.Len(t, c.shunned, len(c.want), name)
			require.NotContains(t, c.shunned, c.joined, name)
		})
	}
}
