package logbook

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"velmora.example/roadside.git/internal/model/experience"
)

// A table has columns of text and of whole numbers. Its rows are in order of a name, and then of the first number, a time.
// Columns are found by name, and one that a file lacks is empty. So a later release may add some, but must rename none.
type table struct {
	name    string
	texts   []string
	numbers []column
	// key is the column of text that has that name.
	key int
	// repeats is the table whose rows it has, in another order. It may be nil.
	repeats *table
	// fold adds a row to the one before it, whose name and time are the same, and reports whether it could. It may be nil.
	fold func(into *block, at int, from *block, row int) bool
	// totals has, in a file of several hours, one row for each name.
	totals *table
	schema *parquet.Schema
}

// A column keeps a quantity as a whole number of its units.
type column struct {
	name string
	unit float64
}

func (c column) store(quantity float64) int64 { return int64(math.Round(quantity / c.unit)) }

// load divides for a unit below 1, so that three tenths are 0.3.
func (c column) load(units int64) float64 {
	if c.unit < 1 {
		return float64(units) / math.Round(1/c.unit)
	}
	return float64(units) * c.unit
}

func count(name string) column   { return column{name, 1} }
func tenths(name string) column  { return column{name + "_ds", 0.1} }
func kilo(name string) column    { return column{name + "_kb", 1000} }
func moment(name string) column  { return column{name + "_unix_ms", 1} }
func degrees(name string) column { return column{name + "_e6", 1e-6} }

func newTable(t table) *table {
	fields := parquet.Group{}
	for _, name := range t.texts {
		fields[name] = parquet.Encoded(parquet.String(), &parquet.DeltaLengthByteArray)
	}
	for _, c := range t.numbers {
		fields[c.name] = parquet.Encoded(parquet.Int(64), &parquet.DeltaBinaryPacked)
	}
	t.schema = parquet.NewSchema(t.name, fields)
	return &t
}

// sumsTable has a row for each name and hour.
func sumsTable(name string, sums []column) *table {
	t := table{name: name, texts: []string{"name"}, numbers: append([]column{moment("hour")}, sums...), fold: addSums}
	totals := t
	totals.name += "-totals"
	t.totals = newTable(totals)
	return newTable(t)
}

// orderedBy repeats a table, so that a question for one name in another column reads one shard of each day too.
func (t *table) orderedBy(key int) *table {
	again := *t
	again.name, again.key, again.repeats = t.name+"-by-"+t.texts[key], key, t
	return &again
}

func addSums(into *block, at int, from *block, row int) bool {
	for c := 1; c < len(into.numbers); c++ {
		into.numbers[c][at] += from.numbers[c][row]
	}
	return true
}

// figures has the sums of a line or a vehicle.
var figures = []struct {
	column
	experience.Figure
}{
	{kilo("cellular"), experience.CellularBytes}, {kilo("watched"), experience.WatchedBytes},
	{tenths("played"), experience.PlayedSeconds}, {tenths("stalled"), experience.StalledSeconds}, {count("stalls"), experience.Stalls},
	{count("starts"), experience.Starts}, {tenths("start_wait"), experience.StartSeconds}, {count("slow_starts"), experience.SlowStarts},
	{count("failures"), experience.Failures}, {count("joins"), experience.Joins}, {count("misses"), experience.Misses},
	{tenths("rung_0"), experience.InRung(0)}, {tenths("rung_1"), experience.InRung(1)},
	{tenths("rung_2"), experience.InRung(2)}, {tenths("rung_3"), experience.InRung(3)},
}

// These are places in figures.
const cellularSum, stalledSum = 0, 3

func figureColumns() (columns []column) {
	for _, f := range figures {
		columns = append(columns, f.column)
	}
	return columns
}

// The sums of a site. A rate is summed over time, so that it can be averaged over any period.
const (
	SiteUp = iota
	SiteDown
	SiteServed
	SiteHit
	SiteAsked
	SiteLate
	SiteRadioBusy
	SiteRadioCarried
	SiteBackhaulBusy
	SiteBackhaulFull
	SiteBackhaulWorth
	SiteBackhaulRate
	SiteUplinkRate
	sitePlayed
	siteStalled
	siteLost
	siteSumCount
)

// SiteSums has them in seconds and bytes.
type SiteSums [siteSumCount]float64

var siteColumns = [siteSumCount]column{
	SiteUp: tenths("up"), SiteDown: tenths("down"), SiteServed: kilo("served"), SiteHit: kilo("hit"),
	SiteAsked: {"asked_tenths", 0.1}, SiteLate: {"late_tenths", 0.1}, SiteRadioBusy: {"radio_busy_ms", 0.001}, SiteRadioCarried: kilo("radio_carried"),
	SiteBackhaulBusy: tenths("backhaul_busy"), SiteBackhaulFull: tenths("backhaul_full"), SiteBackhaulWorth: tenths("backhaul_worth"),
	SiteBackhaulRate: kilo("backhaul_capacity"), SiteUplinkRate: kilo("uplink_capacity"),
	sitePlayed: tenths("played"), siteStalled: tenths("stalled"), siteLost: tenths("lost"),
}

// The columns of incidents, of outages, and of lacks.
const (
	incidentVehicle, incidentLine, incidentSite, incidentNext, incidentKind, incidentCause, incidentCellular = 0, 1, 2, 3, 4, 5, 6
	incidentFrom, incidentLasted, incidentCount, incidentWait, incidentLon, incidentLat, incidentMark        = 0, 1, 2, 3, 4, 5, 6

	outageSite, outageFault           = 0, 1
	outageFrom, outageTo, outageLasts = 0, 1, 2

	lackOf, lackSite, lackVehicle, lackLine = 0, 1, 2, 3
	lackFrom, lackTo                        = 0, 1
)

var (
	siteTable     = sumsTable("sites", siteColumns[:])
	lineTable     = sumsTable("lines", figureColumns())
	vehicleTable  = sumsTable("vehicles", figureColumns())
	incidentTable = newTable(table{
		name: "incidents", texts: []string{"vehicle", "line", "site", "next", "kind", "cause", "cellular"},
		numbers: []column{moment("from"), count("lasted_ms"), count("count"), tenths("wait"), degrees("lon"), degrees("lat"), count("mark")},
	})
	incidentsByLine, incidentsBySite = incidentTable.orderedBy(incidentLine), incidentTable.orderedBy(incidentSite)

	outageTable = newTable(table{
		name: "outages", texts: []string{"site", "fault"}, numbers: []column{moment("from"), moment("to"), count("lasts")}, fold: prolongOutage,
	})
	// silenceTable has, with the columns of outages, the sites whose counters were overdue when a batch ended.
	silenceTable = newTable(table{name: "silences", texts: outageTable.texts, numbers: outageTable.numbers, fold: prolongOutage})
	lackTable    = newTable(table{name: "lacks", texts: []string{"of", "site", "vehicle", "line"}, numbers: []column{moment("from"), moment("to")}})
	tables       = []*table{siteTable, lineTable, vehicleTable, incidentTable, incidentsByLine, incidentsBySite, outageTable, silenceTable, lackTable}
)

func prolongOutage(into *block, at int, from *block, row int) bool {
	if into.texts[outageFault][at] != from.texts[outageFault][row] {
		return false
	}
	into.numbers[outageTo][at] = max(into.numbers[outageTo][at], from.numbers[outageTo][row])
	into.numbers[outageLasts][at] &= from.numbers[outageLasts][row]
	return true
}

// lastTimes gives the column by which a row still matters to a period.
func (t *table) lastTimes(b *block) []int64 {
	switch t {
	case outageTable, silenceTable:
		return b.numbers[outageTo]
	case lackTable:
		return b.numbers[lackTo]
	}
	return b.numbers[0]
}

// A block has some rows of a table, by column.
type block struct {
	texts   [][]string
	numbers [][]int64
}

func (t *table) newBlock() *block {
	return &block{make([][]string, len(t.texts)), make([][]int64, len(t.numbers))}
}

func (b *block) rows() int { return len(b.texts[0]) }

func (b *block) add(texts []string, numbers []int64) {
	for c, text := range texts {
		b.texts[c] = append(b.texts[c], text)
	}
	for c, number := range numbers {
		b.numbers[c] = append(b.numbers[c], number)
	}
}

func (b *block) copyRow(from *block, row int) {
	for c := range b.texts {
		b.texts[c] = append(b.texts[c], from.texts[c][row])
	}
	for c := range b.numbers {
		b.numbers[c] = append(b.numbers[c], from.numbers[c][row])
	}
}

func (b *block) empty() {
	for c := range b.texts {
		b.texts[c] = slices.Delete(b.texts[c], 0, len(b.texts[c]))
	}
	for c := range b.numbers {
		b.numbers[c] = b.numbers[c][:0]
	}
}

func (t *table) compareRows(a *block, i int, b *block, j int) int {
	if byName := strings.Compare(a.texts[t.key][i], b.texts[t.key][j]); byName != 0 {
		return byName
	}
	return cmp.Compare(a.numbers[0][i], b.numbers[0][j])
}
