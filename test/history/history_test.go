//go:build drill && linux

package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/browsertest"
)

// The operator's zone is neither the origin's nor a whole number of hours from it.
const zoneName = "Asia/Kolkata"

// A complaint is a staged stall, and what must be found of it.
type complaint struct {
	line              string
	bus               *bus
	cause, site, next string
	words             string
}

func TestStagedStallsAreFoundByLineAndTimeAfterTheOriginIsRestarted(t *testing.T) {
	s := newStreet(t)
	for i, name := range []string{"Quay", "Pier", "Mill", "Gate", "Hill"} {
		s.addSite(name, -8.62+0.005*float64(i), 41.15+0.002*float64(i%2), 50)
	}
	s.addSite("Market", -8.61, 41.16, filmMbps/3)
	s.await("all sites", func(status *fleetapi.Status) bool { return status.Fleet.Up == len(s.sites) })
	complaints := s.stageStalls()
	s.upsetOrigin()

	zone, err := time.LoadLocation(zoneName)
	require.NoError(t, err)
	browser := s.openConsole()
	for _, c := range complaints {
		require.NotNil(t, c.bus.stalledAt.Load(), "line %s did not stall", c.line)
		stalled := c.bus.stalledAt.Load().In(zone)
		question := []string{"passengers", "--line", c.line, "--at", stalled.Format("2006-01-02 15:04"), "--zone", zoneName}
		text := s.roadside(question...)
		t.Logf("the player stalled at %s\nroadside %q\n%s", stalled.Format(time.TimeOnly), question, text)
		assert.Contains(t, text, c.words)
		assert.Contains(t, text, "The history is incomplete", "the origin was down within ten minutes of it")
		var found fleetapi.History[fleetapi.Incident]
		require.NoError(t, json.Unmarshal([]byte(s.roadside(append(question, "--json")...)), &found))
		s.check(c, found.Rows)

		browsertest.Eval[string](browser, fmt.Sprintf(`byId("past-line").value = %q, byId("past-time").value = %q`, c.line, stalled.Format("2006-01-02T15:04")))
		browser.Tap("#past button")
		browser.WaitFor(`byId("incidents").querySelector("table")`)
		tip := browsertest.Eval[string](browser, `document.querySelector(".tip:not([hidden])")?.textContent ?? ""`)
		for _, words := range []string{"line " + c.line, c.words, c.site} {
			assert.Contains(t, tip, words, "the map is at the longest")
		}
		browser.Screenshot("history-line-" + c.line)
	}
	t.Log("\n" + s.roadside("history", "outages") + s.roadside("history", "sites", "--rank", "upgrade") + s.roadside("history", "cellular", "--csv"))
	assert.Regexp(t, `(?m)^from,.*\n.*,Pier,down,true\n$`, s.roadside("history", "outages", "--csv"))
	assert.Regexp(t, `(?m)^name,.*\nMarket,`, s.roadside("history", "sites", "--rank", "upgrade", "--csv"))
}

func (s *street) stageStalls() []complaint {
	atPier, atMarket, inTunnel := s.addBus("bus 1", "17", "Quay", false), s.addBus("bus 2", "9", "Hill", false), s.addBus("bus 3", "4", "Gate", true)
	for range 4 { // The origin learns the way from the trips.
		for _, stops := range [][2]string{{"Quay", "Gate"}, {"Pier", "Hill"}, {"Mill", "Mill"}} {
			atPier.at.Store(s.sites[stops[0]])
			inTunnel.at.Store(s.sites[stops[1]])
			time.Sleep(6 * time.Second)
		}
	}
	atPier.at.Store(s.sites["Quay"])
	inTunnel.at.Store(s.sites["Gate"])
	time.Sleep(6 * time.Second)

	end(s.sites["Pier"].process, syscall.SIGKILL)
	atPier.at.Store(s.sites["Pier"])
	atMarket.at.Store(s.sites["Market"])
	inTunnel.at.Store(nil)
	inTunnel.inTunnel.Store(true)
	time.Sleep(70 * time.Second)
	atPier.at.Store(s.sites["Mill"])
	atMarket.at.Store(s.sites["Hill"])
	inTunnel.at.Store(s.sites["Hill"])
	inTunnel.inTunnel.Store(false)
	time.Sleep(time.Minute) // What the manual says that a leader's death can lose.
	return []complaint{
		{"17", atPier, "down", "Pier", "", "site down"},
		{"9", atMarket, "backhaul-full", "Market", "", "backhaul full"},
		{"4", inTunnel, "no-signal", "Gate", "Hill", "no cellular signal"},
	}
}

// upsetOrigin kills the leader and empties its disk, and once it is back kills all nodes.
func (s *street) upsetOrigin() {
	isWhole := func(status *fleetapi.Status) bool {
		return status.Fleet.Up == len(s.sites)-1 && !slices.ContainsFunc(status.Origins, func(o fleetapi.Origin) bool { return !o.Up })
	}
	leader := slices.IndexFunc(s.await("a whole origin", isWhole).Origins, func(o fleetapi.Origin) bool { return o.Leader })
	end(s.origins[leader], syscall.SIGKILL)
	require.NoError(s.t, os.RemoveAll(filepath.Join(s.dir, fmt.Sprint("origin", leader+1))))
	s.await("another leader", func(status *fleetapi.Status) bool { return !status.Origins[leader].Leader })
	s.startOrigin(leader)
	s.await("the node's return", isWhole)
	time.Sleep(20 * time.Second)
	for _, node := range s.origins {
		end(node, syscall.SIGKILL)
	}
	for i := range s.origins {
		s.startOrigin(i)
	}
	s.await("the restart", isWhole)
}

// check wants nine tenths of a line's stalled time at the right place and cause, and the stall that its player saw.
func (s *street) check(c complaint, incidents []fleetapi.Incident) {
	var all, right float64
	var isSeen bool
	lon, lat := s.sites[c.site].lon, s.sites[c.site].lat
	if next := s.sites[c.next]; next != nil {
		lon, lat = (lon+next.lon)/2, (lat+next.lat)/2
	}
	for _, i := range incidents {
		assert.Equal(s.t, c.line, i.Line)
		if i.Kind != "stall" {
			continue
		}
		all += i.Seconds
		if i.Cause == c.cause && i.Site == c.site && i.Next == c.next {
			right += i.Seconds
			assert.InDeltaSlice(s.t, []float64{lon, lat}, []float64{i.Lon, i.Lat}, 1e-6)
			waiting := c.bus.stalledAt.Load().Add(5 * time.Second)
			isSeen = isSeen || i.From.Before(waiting) && i.To.After(waiting)
		}
	}
	assert.True(s.t, isSeen, "line %s", c.line)
	assert.Greater(s.t, right, 0.9*all, "line %s", c.line)
	assert.Less(s.t, all, 80.0, "line %s can't have stalled for longer than it was staged", c.line)
}

func (s *street) openConsole() *browsertest.Browser {
	s.spawn("console", "console")
	var address []byte
	require.Eventually(s.t, func() bool {
		log, _ := os.ReadFile(filepath.Join(s.dir, "console.log"))
		address = regexp.MustCompile(`http://\S+/console/`).Find(log)
		return address != nil
	}, time.Minute, 100*time.Millisecond)
	browser := browsertest.Start(s.t, chromedp.Env("TZ="+zoneName))
	browser.Do(chromedp.Navigate(string(address)))
	browser.WaitFor(`typeof state !== "undefined" && state.aps.length`)
	return browser
}
