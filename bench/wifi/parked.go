package main

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"
)

// A check is one thing that must hold for a vehicle that stands.
type check struct {
	What, Seen string
	IsMet      bool
}

const (
	// The second site is weak enough for the supplicant to keep scanning, and to be drawn back to the first.
	nearDBm, farDBm = -55, -73

	leaveWithin, stayFor, dropWithin = 15 * time.Second, 40 * time.Second, 45 * time.Second
)

type parking struct {
	air    *air
	checks []check
}

func (p *parking) add(what string, isMet bool, format string, args ...any) {
	c := check{what, fmt.Sprintf(format, args...), isMet}
	slog.Info(c.What, "seen", c.Seen, "met", c.IsMet)
	p.checks = append(p.checks, c)
}

// park stands beside site 0, and later beside site 2, whose daemons fail in turn.
func park(air *air) []check {
	p := &parking{air: air}
	p.standAt(0)
	for _, c := range [][2]string{{"a site", "ip netns exec site0 roadside-ap check"}, {"the vehicle", "roadside-tablet check"}} {
		out, err := try(c[1])
		p.add("the check of "+c[0]+" passes", err == nil, "%s", strings.ReplaceAll(out, "\n", " "))
	}

	before := joins()
	sh("systemctl stop site0")
	time.Sleep(20 * time.Second)
	sh("systemctl start site0")
	took, served := p.awaitData(0, time.Minute)
	p.add("it stays with the only site, whose daemon is down for 20 s", served && joins() == before, "%d joins, and data %.1f s after the start", joins()-before, took)

	p.fail("stops", 0, "systemctl stop site0", "systemctl start site0")
	p.fail("hangs", 2, "systemctl kill -s STOP site2", "systemctl kill -s CONT site2")
	p.fail("has lost its disk and its backhaul", 0,
		"ip -n site0 link set wan down; find /var/lib/site0 -type f -size +100k -exec truncate -s 0 {} +", "ip -n site0 link set wan up")

	air.set(outOfRange, outOfRange, outOfRange, outOfRange)
	left, isKept := time.Now(), func() bool { return sh("hostapd_cli -i wlan1 list_sta") != "" }
	wasKept := isKept()
	for isKept() && time.Since(left) < dropWithin {
		time.Sleep(time.Second)
	}
	p.add("a site drops a vehicle that has left", wasKept && !isKept(), "after %.0f s", time.Since(left).Seconds())
	return p.checks
}

// standAt has only one site in range, and waits for its data.
func (p *parking) standAt(site int) {
	dBm := slices.Repeat([]float64{outOfRange}, sites)
	dBm[site] = nearDBm
	p.air.set(dBm...)
	if _, served := p.awaitData(site, time.Minute); !served {
		saveJournal("failed")
		must(fmt.Errorf("site %d, which is sound, sent nothing", site))
	}
}

// fail has a fault befall the nearer of two sites. The other is site 1.
func (p *parking) fail(what string, site int, fault, undo string) {
	p.standAt(site)
	dBm := []float64{outOfRange, farDBm, outOfRange, outOfRange}
	dBm[site] = nearDBm
	p.air.set(dBm...)
	note("a site " + what)
	before := joins()
	sh(fault)
	took, served := p.awaitData(1, 4*leaveWithin)
	time.Sleep(stayFor)
	n := joins() - before
	p.add("it leaves a site that "+what+", and stays away", served && took < leaveWithin.Seconds() && n == 1,
		"the other's data after %.1f s; %d joins until %.0f s later", took, n, stayFor.Seconds())
	sh(undo)
}

// awaitData gives the seconds until a site began to send more than a handshake.
func (p *parking) awaitData(site int, limit time.Duration) (seconds float64, served bool) {
	const frames = 20
	began := time.Now()
	for ; time.Since(began) < limit; time.Sleep(200 * time.Millisecond) {
		if got := slices.DeleteFunc(p.air.arrivedSince(began), func(a arrival) bool { return a.site != site }); len(got) >= frames {
			return got[frames-1].at.Sub(began).Seconds(), true
		}
	}
	return limit.Seconds(), false
}

// joins counts the vehicle's associations so far.
func joins() int { return strings.Count(sh("dmesg"), "wlan4: associated") }
