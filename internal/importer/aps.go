package importer

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/table"
	"velmora.example/roadside.git/internal/traffic"
)

// The headings that files use for the same thing, the preferred one first.
const (
	apHeadings       = "ap|ap_id|ap_name|access_point|site|site_id|bssid|ap_mac"
	apListHeadings   = apHeadings + "|id|name"
	lonHeadings      = "lon|longitude|lng|long|x"
	latHeadings      = "lat|latitude|y"
	districtHeadings = "district|zone|area|borough|ward"
	vehicleHeadings  = "vehicle|vehicle_id|vehicle_ref|bus|bus_id|device|device_id"
	timeHeadings     = "time|timestamp|datetime|recorded_at|recorded_at_time|at_s"
)

const mostAmount = 1e9

// listedAP is an entry of a list of access points. Its District is not yet set.
type listedAP struct {
	scenario.AP
	district string
}

// apList collects the city's access points.
type apList struct {
	survey
	names     map[string]bool
	districts []string // for each access point
}

func (j *job) readAPs() error {
	if j.APs == "" {
		return nil
	}
	list := &apList{survey: survey{job: j, file: j.APs, things: "access points"}, names: map[string]bool{}}
	read := list.readTable
	if strings.HasSuffix(filepath.Ext(strings.TrimSuffix(strings.ToLower(j.APs), ".gz")), "json") {
		read = list.readGeoJSON
	}
	if err := read(); err != nil {
		return err
	}
	if len(j.city.APs) == 0 {
		return fmt.Errorf("%s: no access point has a position", j.APs)
	}
	list.assignDistricts()
	return list.finish()
}

func (l *apList) readTable() error {
	columns := table.Columns(apListHeadings, lonHeadings, latHeadings, districtHeadings+"?", "storage_gb?", "backhaul_mbps?")
	return table.ReadFile(l.file, columns, func(row *table.Row) {
		ap := listedAP{district: row.TextOr(3, ""), AP: scenario.AP{
			Name:         row.Text(0),
			StorageGB:    row.FloatOr(4, 0, mostAmount, l.job.city.StorageGB),
			BackhaulMbps: row.FloatOr(5, 0, mostAmount, l.job.city.BackhaulMbps),
		}}
		if row.Has(1) || row.Has(2) {
			ap.Lon, ap.Lat = scenario.Position(row, 1, 2)
		}
		if err := l.add(ap); err != nil {
			row.Fail(0, "can't be used: %v", err)
		}
	})
}

func (l *apList) add(ap listedAP) error {
	if ap.Lon == 0 && ap.Lat == 0 {
		l.job.count(l.file, "access points dropped: they have no position", ap.Name)
		return nil
	}
	if l.names[ap.Name] {
		return fmt.Errorf("%q is listed twice", ap.Name)
	}
	l.names[ap.Name] = true
	site, err := l.place(ap.Name, ap.Lon, ap.Lat)
	l.job.city.APs, l.job.sites, l.districts = append(l.job.city.APs, ap.AP), append(l.job.sites, site), append(l.districts, ap.district)
	return err
}

func (l *apList) assignDistricts() {
	city := &l.job.city
	if slices.Max(l.districts) == "" {
		traffic.Divide(city, l.job.sites)
		l.job.tell(l.file, "no districts were given: the access points are divided into %d", len(city.Districts))
		return
	}
	index := map[string]int32{}
	for i, name := range l.districts {
		name = cmp.Or(name, "other")
		if _, known := index[name]; !known {
			index[name], city.Districts = int32(len(city.Districts)), append(city.Districts, name)
		}
		city.APs[i].District = index[name]
	}
}
