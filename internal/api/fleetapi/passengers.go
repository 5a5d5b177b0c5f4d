package fleetapi

import (
	"context"
	"net/http"
	"net/url"

	"velmora.example/roadside.git/internal/model/experience"
)

const (
	// PathPassengers answers an operator's GET with Groups. With ?search=TEXT it has only the names that contain that.
	PathPassengers = "/v1/passengers"
	// PathViewing answers an operator's GET with []Viewing, of every month or of ?month=2030-01.
	PathViewing = "/v1/viewing"
	// PathReports takes a POST of an experience.Report, as CBOR, from a tablet that meets no access point.
	// It answers with an experience.Custody, once the leader has the report.
	PathReports = "/v1/reports"
)

// Experience is what tablets have reported: in the last five minutes, unless it is from the history.
type Experience struct {
	PlayedSeconds float64 `json:"played_seconds"`
	// StallShare is the part of the passengers' time that they waited in mid-film.
	StallShare float64 `json:"stall_share"`
	Stalls     int     `json:"stalls"`
	// StartWaitSeconds is the mean over Starts, of which SlowStarts took over 4 s.
	Starts           int     `json:"starts"`
	SlowStarts       int     `json:"slow_starts"`
	StartWaitSeconds float64 `json:"start_wait_seconds"`
	// Failures counts the requests for a title or a chunk that players were refused.
	Failures int `json:"failures"`
	// RungShares divides the time played among the rungs, largest first. The last has all the smaller ones too.
	RungShares [experience.Rungs]float64 `json:"rung_shares"`
	// CellularLoad is CellularBytes for each byte watched, counted in the largest rung.
	CellularBytes int64   `json:"cellular_bytes"`
	CellularLoad  float64 `json:"cellular_load"`
	// Joins and Misses count the access points that tablets joined, and those that they passed and could not.
	Joins  int `json:"joins"`
	Misses int `json:"misses"`
}

// ExperienceOf works the shares out.
func ExperienceOf(f *experience.Figures) Experience {
	e := Experience{
		PlayedSeconds: f[experience.PlayedSeconds], StallShare: f.StallShare(), Stalls: int(f[experience.Stalls]),
		Starts: int(f[experience.Starts]), SlowStarts: int(f[experience.SlowStarts]), StartWaitSeconds: f.Ratio(experience.StartSeconds, f[experience.Starts]),
		Failures: int(f[experience.Failures]), Joins: int(f[experience.Joins]), Misses: int(f[experience.Misses]),
		CellularBytes: int64(f[experience.CellularBytes]), CellularLoad: f.Ratio(experience.CellularBytes, f[experience.WatchedBytes]),
	}
	for rung := range e.RungShares {
		e.RungShares[rung] = f.Ratio(experience.InRung(rung), e.PlayedSeconds)
	}
	return e
}

// Passengers is what the whole fleet's passengers get.
type Passengers struct {
	Experience
	// QuietRadios and SlowRadios count the access points that are up and have those faults. Radios names the first 100.
	QuietRadios int       `json:"quiet_radios"`
	SlowRadios  int       `json:"slow_radios"`
	Radios      []Suspect `json:"radios"`
	// CappedVehicles counts those with a tablet that has spent its month's cellular.
	CappedVehicles int `json:"capped_vehicles"`
	// Overclaims has the first 100 of the last 15 minutes.
	Overclaims []Overclaim `json:"overclaims"`
}

// An Overclaim names a device that has told of more than could have happened.
type Overclaim struct {
	// Device is as much as is known: "tablet/NAME", "vehicle/NAME", "a tablet at ap/NAME", or a credential "at" an address.
	Device string `json:"device"`
	// Of is OfCellular or OfFigures.
	Of string `json:"of"`
}

// What a device can overclaim.
const (
	OfCellular = "cellular" // The rest waits at the tablet, and counts once it could have been spent.
	OfFigures  = "figures"  // The rest is left out.
)

// Cellular is the budget, and the prices that keep it.
type Cellular struct {
	// Budget is the cellular bytes allowed for each byte watched. Load is those spent on chunks over about the
	// last minute, as far as access points have heard, and BytesPerSecond their rate.
	Budget         float64 `json:"budget"`
	Load           float64 `json:"load"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// Price is as in flow.Prices. Surcharges has what comes on top in each district whose cellular is full.
	Price      float64            `json:"price"`
	Surcharges map[string]float64 `json:"surcharges"`
	Month      CellularMonth      `json:"month"`
}

// A Suspect is an access point that lets passengers down.
type Suspect struct {
	Name string `json:"name"`
	// Fault is "quiet" or "slow" for its radio, "down", "away", or "late" if over a quarter of its requests are not met in time.
	Fault string `json:"fault"`
	// Over says that it had the fault when it was passed, and has it no longer.
	Over bool `json:"over,omitempty"`
}

// Groups lists lines and vehicles, the worst first, and at most 100 of each.
type Groups struct {
	Lines    []Group `json:"lines"`
	Vehicles []Group `json:"vehicles"`
}

// A Group is a line or a vehicle.
type Group struct {
	Name string `json:"name"`
	// Only a vehicle has these. Version is its tablet's software.
	Line    string `json:"line,omitempty"`
	Version string `json:"version,omitempty"`
	Capped  bool   `json:"capped,omitempty"`
	// UnheardSeconds is the time since the last report, if that told of a viewer and the next is overdue. The figures lack that time.
	UnheardSeconds float64 `json:"unheard_seconds,omitempty"`
	Experience
	// Suspects are the access points that had a fault when it passed them, in that time.
	Suspects []Suspect `json:"suspects"`
}

// Viewing is the time for which a title was watched in one month, by UTC.
type Viewing struct {
	// Month is two, as in 2030-01/2030-03, for time on which a tablet's clock and the origin's disagreed.
	// It is as in unsure/2030-01 for time that may have been counted before.
	Month   string  `json:"month"`
	Title   string  `json:"title"`
	Seconds float64 `json:"seconds"`
	// Incomplete says that the month's totals were lost, so it has only what came since. If nothing has, its one row has no title.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Passengers lists the lines and vehicles whose names contain search. A line's whole name gives that line's vehicles.
func (c *Client) Passengers(ctx context.Context, search string) (groups Groups, err error) {
	err = c.get(ctx, PathPassengers+"?search="+url.QueryEscape(search), &groups)
	return groups, err
}

// Viewing gives each title's viewing time in a month, or in every month for "".
func (c *Client) Viewing(ctx context.Context, month string) (rows []Viewing, err error) {
	err = c.sendAndWait(ctx, http.MethodGet, PathViewing+"?month="+url.QueryEscape(month), nil, &rows)
	return rows, err
}
