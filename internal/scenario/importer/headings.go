package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

// The headings that files use for the same thing, the preferred one first.
const (
	pointHeadings = "the_geom|geometry|geom|wkt|geo_point_2d|geo_point|lat_lon|lat_long|lat_lng"
	lonHeadings   = "lon|longitude|lng|long|gps_lon|gps_longitude|vehicle_lon|position_longitude|lon_dd|lon_wgs84|point_x|x|" + pointHeadings
	latHeadings   = "lat|latitude|gps_lat|gps_latitude|vehicle_lat|position_latitude|lat_dd|lat_wgs84|point_y|y|" + pointHeadings

	apHeadings = "ap|ap_id|ap_name|access_point|access_point_name|site|site_id|bssid|ap_mac|ap_mac_address|base_radio_mac"
	// A log may name an access point as RADIUS does, and a list as any table does.
	apLogHeadings    = apHeadings + "|associated_ap|called_station_id|nas_identifier|nas_id|nas_ip_address"
	apListHeadings   = apLogHeadings + "|id|name|site_name|hotspot_id|hostname|device_name|mac|mac_address|serial|objectid|fid|gid|globalid|feature_id"
	districtHeadings = "district|zone|area|borough|ward|district_name|borough_name|neighbourhood|neighborhood"

	vehicleHeadings = "vehicle_id|vehicle_ref|vehicle|vehicle_number|vehicle_no|bus_id|bus"
	// "device" is often a model's name, and "client" or "user" one that many share, so they come last.
	trackerHeadings = vehicleHeadings + "|device_id|taxi_id|imei|unit_id|tracker_id|plate|device|trip_id|track_id"
	clientHeadings  = vehicleHeadings + "|client_mac|client_mac_address|calling_station_id|station_mac|sta_mac|device_mac|user_mac|mac|mac_address|" +
		"client_id|device_id|station|sta|client|device|user_name|user"

	timeHeadings = "timestamp|datetime|recorded_at|recorded_at_time|event_timestamp|event_time|gps_time|fix_time|time|time_utc|local_time|" +
		"timestamp_utc|timestamp_ms|unix_time|epoch|occurred_at|at_s|date"
)

// tableReader reads an operator's table: it drops a few odd rows, and names the columns that it leaves out.
func (j *job) tableReader(file string) table.Reader {
	return table.Reader{
		DropOddRows:   true,
		DecimalPoints: j.DecimalPoints,
		Note:          func(what, example string) { j.count(file, what, example) },
		Unused: func(headings []string) {
			const mostNamed = 30 // An open-data table may have a hundred.
			if len(headings) > mostNamed {
				headings = append(headings[:mostNamed], "...")
			}
			if len(headings) > 0 {
				j.tell(file, "columns not used: %.60q", headings)
			}
		},
	}
}

// labels collects the values of the columns that could name a thing, so that one can be chosen by
// what they hold.
type labels struct {
	first, count int // the candidates among the table's columns
	present      []int
	headings     []string
	columns      [][]string // for each that is present, each row's value
	pending      []string
}

// newLabels adds the candidates to a table's columns.
func newLabels(columns *[]table.Column, headings string) *labels {
	candidates := table.Candidates(headings)
	l := &labels{first: len(*columns), count: len(candidates)}
	*columns = append(*columns, candidates...)
	return l
}

// read gives a row's values, with "" for those that it lacks. They last until the next call.
func (l *labels) read(row *table.Row) []string {
	for column := l.first; l.columns == nil && column < l.first+l.count; column++ {
		if heading := row.Heading(column); heading != "" && !slices.Contains(l.headings, heading) {
			l.present = append(l.present, column)
			l.headings = append(l.headings, heading)
		}
	}
	if l.columns == nil {
		l.columns = make([][]string, len(l.present))
	}
	l.pending = l.pending[:0]
	for _, column := range l.present {
		var value string
		if row.Given(column) {
			value = row.Text(column)
		}
		l.pending = append(l.pending, value)
	}
	return l.pending
}

// keep adds the row that was read last.
func (l *labels) keep() {
	for i, value := range l.pending {
		column := l.columns[i]
		if last := len(column) - 1; last >= 0 && column[last] == value {
			value = column[last]
		} else {
			value = strings.Clone(value) // and not the whole line
		}
		l.columns[i] = append(column, value)
	}
}

// choose gives the first column that is sound, or else the first of all. It notes the choice, if there was one.
func (l *labels) choose(j *job, file, things string, sound func(values []string) bool) ([]string, error) {
	chosen := max(0, slices.IndexFunc(l.columns, sound))
	rounded := slices.IndexFunc(l.columns[chosen], isRounded)
	if rounded >= 0 {
		return nil, fmt.Errorf("%s: %q in the column %q has been rounded by a spreadsheet, and tells no %s apart: export that column as text",
			file, l.columns[chosen][rounded], l.headings[chosen], things)
	}
	if len(l.columns) > 1 {
		others := slices.Delete(slices.Clone(l.headings), chosen, chosen+1)
		j.tell(file, "%s are told apart by the column %q, and not by %q", things, l.headings[chosen], others)
	}
	return l.columns[chosen], nil
}

var roundedNumber = regexp.MustCompile(`^\d([.,]\d+)?[eE]\+\d+$`)

func isRounded(name string) bool {
	return strings.Contains(name, "+") && roundedNumber.MatchString(name)
}

func mostlyFilled(values []string) bool {
	var filled int
	for _, value := range values {
		if value != "" {
			filled++
		}
	}
	return 2*filled > len(values)
}

func lineName(line int) string { return fmt.Sprint("line ", line) }
