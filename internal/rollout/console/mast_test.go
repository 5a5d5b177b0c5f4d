package console_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/browsertest"
)

// mast answers like an origin with two access points in one place, and one title with two rungs.
type mast struct {
	mu     sync.Mutex
	off    bool
	status fleetapi.Status
	aps    []fleetapi.AP
}

func (m *mast) change(do func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	do()
}

func (m *mast) Do(_ context.Context, request originapi.Request) (*http.Response, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.off {
		refused := &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
		return nil, errors.Join(refused, refused, refused)
	}
	target, err := url.Parse(request.Path)
	if err != nil {
		return nil, err
	}
	m.status.State = m.status.Summarise()
	answers := map[string]any{
		fleetapi.PathStatus: m.status, fleetapi.PathAPs: m.aps, fleetapi.PathRoads: fleetapi.Roads{},
		fleetapi.PathDevices:    quietTablets,
		fleetapi.PathPassengers: fleetapi.Groups{Lines: []fleetapi.Group{}, Vehicles: []fleetapi.Group{}},
		originapi.PathTitles:    []originapi.Title{{Name: "bear", State: originapi.Live}},
		fleetapi.PathCopies: fleetapi.Copies{Title: "bear", Placement: "1.1", Tracks: []fleetapi.TrackCopies{
			{Playlist: "top.m3u8", ByPosition: []int32{1, 1}, ByAP: []int32{2, 0}},
			{Playlist: "low.m3u8", ByPosition: []int32{1, 0, 0, 0, 0}, ByAP: []int32{1, 0}},
		}},
	}
	recorder := httptest.NewRecorder()
	err = json.NewEncoder(recorder).Encode(answers[target.Path])
	return recorder.Result(), err
}

func TestPageTellsTheTruthOfOneMast(t *testing.T) {
	m := &mast{off: true, status: fleetapi.Status{Settled: true, Titles: 1, Fleet: fleetapi.Fleet{Total: 2, Up: 2}}}
	for i, name := range []string{"north", "south"} {
		m.aps = append(m.aps, fleetapi.AP{Index: int32(i), Health: fleetapi.HealthUp, Site: fleetapi.Site{Name: name, Lon: 10, Lat: 50}})
	}
	b := browsertest.Start(t)
	shows := func(selector, text string) {
		b.WaitFor(fmt.Sprintf("[...document.querySelectorAll(%q)].some((e) => !e.hidden && e.textContent.includes(%q))", selector, text))
	}
	b.Do(chromedp.Navigate(startGateway(t, m).URL()))
	shows("#state.bad", "No origin node can be reached (connection refused)")

	m.change(func() { m.off = false })
	shows("#state.good", "Settled")
	shows("#figures", "1title, 0 not")
	shows(".legend", "up (2)")
	at := browsertest.Eval[[2]float64](b, `(({x, y, width, height}) => [x + width / 2, y + height * 0.48])(byId("map").getBoundingClientRect())`)
	b.Do(chromedp.TapXY(at[0], at[1]))
	shows(".tip", "north\nup")
	shows(".tip", "south\nup")

	m.change(func() {
		m.aps[1].Health = fleetapi.HealthDown
		m.status.Fleet = fleetapi.Fleet{Total: 2, Up: 1, Down: 1}
	})
	shows("#state.warn", "1 access point down")
	b.WaitFor(`document.querySelector(".tip").textContent.startsWith("south\ndown")`)

	m.change(func() {
		m.status.Fleet.Load = fleetapi.Load{Tablets: 8, Requests: 100, LateShare: 0.7}
		m.status.Repair = &fleetapi.Repair{Stage: "early", LostAPs: 1, RefillingAPs: 1, LostBytes: 2e9}
	})
	shows("#state.bad", "70% of requests are not met in time")
	shows("#repair", "1 access point up, and filling again")
	require.NotContains(t, browsertest.Eval[string](b, `byId("repair").textContent`), "unreachable")
	m.change(func() {
		m.status.Repair = &fleetapi.Repair{Stage: "grace", LostAPs: 1, LostBytes: 2e9, AtTargets: true, GraceSecondsLeft: 900}
	})
	shows("#repair", "nothing has to be copied")
	require.NotContains(t, browsertest.Eval[string](b, `byId("repair").textContent`), "waits")
	m.change(func() { m.status.Repair = &fleetapi.Repair{Stage: "done", LostAPs: 1, LostBytes: 2e9} })
	shows("#repair", "Repair is done")
	require.NotContains(t, browsertest.Eval[string](b, `byId("repair").textContent`), "lost")

	b.Do(chromedp.Click(chromedp.CSS("#matches button")))
	shows("#copies", "top.m3u8111low.m3u8100")
	shows(".legend", "50% or more (1)")
	b.Screenshot("console-mast")
	b.Do(chromedp.Click(chromedp.CSS("#copies tr:last-child button")))
	shows(".legend", "under 25% (1)")
}
