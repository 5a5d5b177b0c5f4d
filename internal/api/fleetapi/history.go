package fleetapi

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// Each of these answers an operator's GET, whose parameters are a Search, with a History of its rows: in JSON, or in CBOR if the
// request accepts only that.
const (
	PathIncidents      = "/v1/history/incidents"
	PathOutages        = "/v1/history/outages"
	PathSiteHistory    = "/v1/history/sites"
	PathLineHistory    = "/v1/history/lines"
	PathVehicleHistory = "/v1/history/vehicles"
	PathCellularMonths = "/v1/history/cellular"
)

// MostRows bounds an answer from the history. Sums that would have more get a 413.
const MostRows = 1 << 18

// A Period is the time from one moment up to another.
type Period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// A Search picks rows of the history. Names match exactly, and an empty one matches all.
type Search struct {
	// Without From it begins with the history, and without To it ends now.
	Period
	Line, Vehicle, Site string
	// Hourly asks for a row of sums for each hour, and not one for the period.
	Hourly bool
	// Rank is one of SiteRanks.
	Rank string
	// Limit keeps the first rows of a ranking, or the latest incidents or outages.
	Limit int
}

// History is an answer from the history.
type History[Row any] struct {
	// Period is what was asked for, up to now. For sums, each end is rounded down to a whole hour by UTC, which leaves at least one.
	Period
	Rows []Row `json:"rows"`
	// More says that the limit has cut the rows short.
	More bool `json:"more"`
	// Missing has the parts of the period of which the history lacks something or all.
	Missing []Gap `json:"missing"`
	// LeftOut counts the incidents of about that time, of any vehicle, that were too many to keep.
	LeftOut int64 `json:"left_out,omitempty"`
}

// A Gap is a period of which the history lacks something. With a name, that is only of this site or vehicle.
type Gap struct {
	Period
	Site    string `json:"site,omitempty"`
	Vehicle string `json:"vehicle,omitempty"`
}

// An Incident is what one vehicle's passengers suffered in one place.
type Incident struct {
	Period
	// Kind is "stall", "slow-start" or "refusal".
	Kind    string `json:"kind"`
	Vehicle string `json:"vehicle"`
	Line    string `json:"line"`
	// Count is how many began, and Seconds the wait of all passengers together.
	Count   int     `json:"count"`
	Seconds float64 `json:"seconds"`
	// Cause is a site's fault: "down", "away", "quiet", "slow", "late", "backhaul-full" or "radio-full". Otherwise it is
	// "no-signal", "capped", "out-of-range", "shut-out" or "unknown".
	Cause string `json:"cause"`
	// Site is the one with the fault, or else the last that the vehicle had joined. Next is the one after, if it was between the two.
	Site string `json:"site"`
	Next string `json:"next,omitempty"`
	// Lon and Lat are where Site then was, or halfway to Next. Both are 0 if no site is known.
	Lon float64 `json:"lon"`
	Lat float64 `json:"lat"`
	// Cellular is "none", "capped", "silent" or "working". It is empty for a tablet that does not say.
	Cellular string `json:"cellular"`
}

// An Outage is a time for which a site had a Fault: "down", "away", "quiet" or "slow".
type Outage struct {
	Period
	Site  string `json:"site"`
	Fault string `json:"fault"`
	// Lasts says that it was not seen to end. To is then when it was last seen.
	Lasts bool `json:"lasts"`
}

// GroupSums is what the passengers of a line or a vehicle got.
type GroupSums struct {
	Name string `json:"name"`
	// Hour is left out of a whole period's sums.
	Hour           time.Time `json:"hour,omitzero"`
	StalledSeconds float64   `json:"stalled_seconds"`
	LostSeconds    float64   `json:"lost_seconds"`
	Experience
}

// SiteSums is what a site did. Rates and shares of links are means over the time for which it was up.
type SiteSums struct {
	Name string `json:"name"`
	// Hour is left out of a whole period's sums.
	Hour        time.Time `json:"hour,omitzero"`
	UpSeconds   float64   `json:"up_seconds"`
	DownSeconds float64   `json:"down_seconds"`
	// ServedBytes went to tablets, and HitShare of them from the copies placed there.
	ServedBytes int64   `json:"served_bytes"`
	HitShare    float64 `json:"hit_share"`
	Requests    int64   `json:"requests"`
	LateShare   float64 `json:"late_share"`
	// RadioMbps is what the radio carried while it was busy, and RadioUse the share of the time that it was.
	RadioMbps    float64 `json:"radio_mbps"`
	RadioUse     float64 `json:"radio_use"`
	BackhaulMbps float64 `json:"backhaul_mbps"`
	BackhaulUse  float64 `json:"backhaul_use"`
	UplinkMbps   float64 `json:"uplink_mbps"`
	// BackhaulFullSeconds is the time for which viewers wanted more of the backhaul than it had.
	BackhaulFullSeconds float64 `json:"backhaul_full_seconds"`
	// BackhaulWorth is the mean worth to viewers, from 0 to 1, of what the backhaul carried, with idle time as 0.
	// A faster one helps most where it is highest.
	BackhaulWorth float64 `json:"backhaul_worth"`
	// These are of the passengers whose last site it was. LostSeconds is all of a stall, and a third of the time played
	// for each rung below the largest.
	PlayedSeconds  float64 `json:"played_seconds"`
	StalledSeconds float64 `json:"stalled_seconds"`
	LostSeconds    float64 `json:"lost_seconds"`
}

// CellularSum is what a vehicle's tablets have reported for one month, by UTC. All that have no name are in one row.
type CellularSum struct {
	Month   string `json:"month"`
	Vehicle string `json:"vehicle"`
	Bytes   int64  `json:"bytes"`
}

// SiteRanks gives, for each way to rank sites, the figure of which the highest comes first. The first is the default.
var SiteRanks = []struct {
	Name   string
	Figure func(*SiteSums) float64
}{
	{"served", func(s *SiteSums) float64 { return float64(s.ServedBytes) }},
	{"hits", func(s *SiteSums) float64 { return lowest(s.HitShare, s.ServedBytes > 0) }},
	{"radio", func(s *SiteSums) float64 { return lowest(s.RadioMbps, s.RadioMbps > 0) }},
	{"backhaul", func(s *SiteSums) float64 { return lowest(s.BackhaulMbps, s.UpSeconds > 0) }},
	{"uplink", func(s *SiteSums) float64 { return lowest(s.UplinkMbps, s.UplinkMbps > 0) }},
	{"loss", func(s *SiteSums) float64 { return s.LostSeconds }},
	{"down", func(s *SiteSums) float64 { return s.DownSeconds }},
	{"upgrade", func(s *SiteSums) float64 { return s.BackhaulWorth }},
}

// SiteRankNames lists them for a message.
func SiteRankNames() string {
	var names []string
	for _, by := range SiteRanks {
		names = append(names, by.Name)
	}
	return english.OxfordWordSeries(names, "or")
}

// lowest puts the lowest first, and those that were not measured last.
func lowest(figure float64, isMeasured bool) float64 {
	if !isMeasured {
		return 0
	}
	return 1 / (1 + figure)
}

// RankSites sorts them, and reports whether there is such a rank.
func RankSites(sites []SiteSums, rank string) bool {
	for _, by := range SiteRanks {
		if rank == "" || rank == by.Name {
			slices.SortStableFunc(sites, func(a, b SiteSums) int { return cmp.Compare(by.Figure(&b), by.Figure(&a)) })
			return true
		}
	}
	return false
}

func (s Search) query() string {
	values := url.Values{}
	set := func(name, value string, isGiven bool) {
		if isGiven {
			values.Set(name, value)
		}
	}
	set("from", s.From.UTC().Format(time.RFC3339Nano), !s.From.IsZero())
	set("to", s.To.UTC().Format(time.RFC3339Nano), !s.To.IsZero())
	set("line", s.Line, s.Line != "")
	set("vehicle", s.Vehicle, s.Vehicle != "")
	set("site", s.Site, s.Site != "")
	set("hourly", "true", s.Hourly)
	set("rank", s.Rank, s.Rank != "")
	set("limit", strconv.Itoa(s.Limit), s.Limit != 0)
	return values.Encode()
}

func history[Row any](ctx context.Context, c *Client, path string, s Search) (h History[Row], err error) {
	request := originapi.Request{Method: http.MethodGet, Path: path + "?" + s.query(), Header: http.Header{"Accept": {wire.TypeCBOR}}, Wait: planWait, Lengthy: true}
	response, err := c.origin.Do(ctx, request) //nolint:bodyclose // Decode closes it.
	if err == nil {
		err = wire.CodecOf(response.Header.Get("Content-Type")).Decode(response, maxAnswerBytes, &h)
	}
	return h, err
}

// Incidents gives those that began in the period, in order of time.
func (c *Client) Incidents(ctx context.Context, s Search) (History[Incident], error) {
	return history[Incident](ctx, c, PathIncidents, s)
}

// Outages gives those that overlap the period, in order of time.
func (c *Client) Outages(ctx context.Context, s Search) (History[Outage], error) {
	return history[Outage](ctx, c, PathOutages, s)
}

// SiteHistory gives the sites by rank, or by hour and name.
func (c *Client) SiteHistory(ctx context.Context, s Search) (History[SiteSums], error) {
	return history[SiteSums](ctx, c, PathSiteHistory, s)
}

// LineHistory gives the lines, those that stalled most first, or by hour and name.
func (c *Client) LineHistory(ctx context.Context, s Search) (History[GroupSums], error) {
	return history[GroupSums](ctx, c, PathLineHistory, s)
}

// VehicleHistory is LineHistory for vehicles.
func (c *Client) VehicleHistory(ctx context.Context, s Search) (History[GroupSums], error) {
	return history[GroupSums](ctx, c, PathVehicleHistory, s)
}

// CellularMonths gives each month's vehicles, those that spent most first.
func (c *Client) CellularMonths(ctx context.Context, s Search) (History[CellularSum], error) {
	return history[CellularSum](ctx, c, PathCellularMonths, s)
}
