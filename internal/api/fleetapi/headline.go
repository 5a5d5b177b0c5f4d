package fleetapi

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// A Level says how much a Headline needs an operator.
type Level string

// The levels.
const (
	LevelGood Level = "good"
	LevelWarn Level = "warn"
	LevelBad  Level = "bad"
)

// A Headline is a Status in one sentence.
type Headline struct {
	Text  string `json:"text"`
	Level Level  `json:"level"`
}

const (
	// badLateShare is the alert's limit too. Some refusals are usual, since tablets bid for more than they need.
	badLateShare = 0.25
	// fewestRequests keeps a quiet night's handful of refusals out of the headline.
	fewestRequests = 10
	// badStallShare is the alert's limit too: a stall of 6 s in every five minutes. It needs a minute of film.
	badStallShare, fewestSeconds = 0.02, 60
	// mostNamed keeps the headline to a line.
	mostNamed = 3
)

// IsLate reports that too many requests are not met in time.
func (l Load) IsLate() bool { return l.Requests >= fewestRequests && l.LateShare > badLateShare }

// Summarise says what the leader is doing, and then what is wrong all the same.
func (s *Status) Summarise() Headline {
	h := s.activity()
	var troubles []string
	for _, trouble := range s.troubles() {
		troubles = append(troubles, trouble.Text)
		if h.Level != LevelBad {
			h.Level = trouble.Level
		}
	}
	if len(troubles) > 0 {
		h.Text += "; " + strings.Join(troubles, "; ")
	}
	if s.Trial {
		h.Text = "a trial: " + h.Text
	}
	return h
}

func (s *Status) activity() Headline {
	switch {
	case s.Problem != "":
		return Headline{s.Problem, LevelBad}
	case s.Titles == 0 && s.Fleet.Total == 0:
		return Headline{"empty: no title is live and no access point is registered. Unless this origin is new, check its disk and --data", LevelWarn}
	case s.Release != nil:
		return Headline{s.releasing(), LevelWarn}
	case s.Rollout != nil:
		return Headline{fmt.Sprintf("rolling out a placement (%s): %s ready", s.Pending.Reason, someOf(s.Rollout.Ready, s.Rollout.Required)), LevelWarn}
	case s.Planning:
		return Headline{"planning", LevelWarn}
	case s.Repair != nil && s.Repair.Stage == "shortfall":
		return Headline{"copies are short of their targets, and the disks have no room", LevelBad}
	case s.Repair != nil && s.Repair.RefillingAPs > 0 && s.Repair.RefillingAPs == s.Repair.LostAPs:
		return Headline{"refilling " + accessPoints(s.Repair.RefillingAPs), LevelWarn}
	case s.Repair != nil && s.Repair.Stage == "grace" && s.coversMaintenance():
		return Headline{"early chunks are covered for maintenance", LevelWarn}
	case s.Repair != nil && s.Repair.Stage == "grace" && !s.Repair.AtTargets:
		return Headline{"copies are short of their targets, while power may yet return", LevelWarn}
	case s.Held:
		return Headline{"holding changes to the catalogue", LevelWarn}
	case s.Settled:
		return Headline{"settled", LevelGood}
	}
	f := s.Fleet
	return Headline{fmt.Sprintf("%s up, %d switched", someOf(f.Up, f.Total-f.Retired), f.Switched), LevelWarn}
}

func (s *Status) coversMaintenance() bool {
	unexplained := s.Fleet.Down + s.Fleet.Reconnecting + s.Fleet.Frozen.Count + s.Fleet.Uncovered.Count
	return s.Settled && s.Events.hasMaintenance() && unexplained == 0
}

func (s *Status) releasing() string {
	r := s.Release
	text := fmt.Sprintf("rolling out link %d of %d", r.Link, r.Links)
	switch {
	case s.Rollout == nil:
	case s.Pending.Reason == r.Reason:
		text += ": " + someOf(s.Rollout.Ready, s.Rollout.Required) + " ready"
	default:
		text += " after a repair"
	}
	if r.NewTitles() > 0 {
		text += fmt.Sprintf(", %d of %s placed", r.Placed.Count, english.Plural(r.NewTitles(), "new title", ""))
	}
	return text
}

func (s *Status) troubles() (found []Headline) {
	for _, node := range s.Origins {
		if !node.Up {
			found = append(found, Headline{"no word from " + node.Name, LevelBad})
		}
	}
	for _, held := range s.HeldTitles {
		found = append(found, Headline{fmt.Sprintf("held as %s since a restore: %s (see roadside held)", held.As, held.Titles.brief()), LevelWarn})
	}
	f := s.Fleet
	if f.Load.IsLate() {
		found = append(found, Headline{fmt.Sprintf("%.0f%% of requests are not met in time", 100*f.Load.LateShare), LevelBad})
	}
	found = append(found, s.Passengers.troubles()...)
	if f.Down > 0 {
		level := LevelWarn
		if f.Down > f.Up {
			level = LevelBad
		}
		found = append(found, Headline{accessPoints(f.Down) + " down", level})
	}
	if f.Away > 0 {
		found = append(found, Headline{accessPoints(f.Away) + " away, as announced", LevelWarn})
	}
	if f.Uncovered.Count > 0 {
		found = append(found, Headline{"early chunks are short of their targets without " + f.Uncovered.brief() + ", announced as away", LevelWarn})
	}
	if f.Frozen.Count > 0 {
		found = append(found, Headline{"no orders are taken by " + f.Frozen.String(), LevelWarn})
	}
	if f.Flapping.Count > 0 {
		found = append(found, Headline{"the link or the power keeps dropping out at " + f.Flapping.brief(), LevelWarn})
	}
	if f.DiskFails.Count > 0 {
		found = append(found, Headline{"the disk hangs or fails at " + f.DiskFails.String(), LevelWarn})
	}
	if f.PacketsLost.Count > 0 {
		found = append(found, Headline{"no chunk reaches " + f.PacketsLost.brief() + ", since the backhaul drops large packets", LevelWarn})
	}
	if r := s.Repair; r != nil && r.ExemptCopies > 0 {
		copies := english.Plural(int(r.ExemptCopies), "copy", "copies")
		found = append(found, Headline{fmt.Sprintf("short of %s that only the slow or small could take (%s)", copies, r.Exempt.brief()), LevelWarn})
	}
	if f.DiskDisagrees.Count > 0 {
		found = append(found, Headline{"the registered disk size is not that of " + f.DiskDisagrees.brief() + ", so the less holds", LevelWarn})
	}
	if s.HistoryProblem != "" {
		found = append(found, Headline{s.HistoryProblem, LevelWarn})
	}
	if f.New > 0 {
		found = append(found, Headline{accessPoints(f.New) + " never connected", LevelWarn})
	}
	return found
}

func (p *Passengers) troubles() (found []Headline) {
	if p.PlayedSeconds >= fewestSeconds && p.StallShare > badStallShare {
		found = append(found, Headline{fmt.Sprintf("passengers are stalled for %.0f%% of the time", 100*p.StallShare), LevelBad})
	}
	faulty := p.QuietRadios + p.SlowRadios
	if faulty > mostNamed {
		return append(found, Headline{fmt.Sprintf("%d radios are quiet or slow", faulty), LevelWarn})
	}
	for _, radio := range p.Radios {
		found = append(found, Headline{fmt.Sprintf("the radio of %s is %s", radio.Name, radio.Fault), LevelWarn})
	}
	return found
}

// brief names a few access points, and only counts more.
func (t *Named) brief() string {
	if t.Count > mostNamed {
		return accessPoints(t.Count)
	}
	return t.String()
}

func someOf(some, all int) string { return humanize.Comma(int64(some)) + " of " + accessPoints(all) }

func accessPoints(n int) string { return english.Plural(n, "access point", "") }
