package logbook

import (
	"crypto/rand"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

// A Batch gathers what one writer hears in an unbroken time. It is not safe for concurrent use.
type Batch struct {
	span                     span
	lines, vehicles          map[string]*experience.Figures
	sites                    map[string]*SiteSums
	incidents                *block
	outages, silences, lacks *block
	// lastLacks has the row of the last of each kind and name.
	lastLacks map[Lack]int
	// LeftOut counts the incidents that were too many to keep.
	LeftOut int
}

// NewBatch begins the first of a new writer.
func NewBatch(from time.Time) *Batch { return newBatch(rand.Text()[:13], from.UnixMilli()) }

func newBatch(writer string, from int64) *Batch {
	return &Batch{
		span:  span{Writer: writer, From: from},
		lines: map[string]*experience.Figures{}, vehicles: map[string]*experience.Figures{}, sites: map[string]*SiteSums{},
		incidents: incidentTable.newBlock(), outages: outageTable.newBlock(), silences: silenceTable.newBlock(),
		lacks: lackTable.newBlock(), lastLacks: map[Lack]int{},
	}
}

// BeginAnew makes one that has not ended the first of a new writer.
func (b *Batch) BeginAnew(from time.Time) { b.span = NewBatch(from).span }

// From gives when it began.
func (b *Batch) From() time.Time { return timeOf(b.span.From) }

// Deadline gives the latest time at which it may end, so that it is within one of each merge's windows.
func (b *Batch) Deadline() time.Time { return timeOf(floorTo(b.span.From, windows[0])).Add(windows[0]) }

// End closes it at a time after From, and gives the writer's next.
func (b *Batch) End(at time.Time) *Batch {
	b.span.To = at.UnixMilli()
	return newBatch(b.span.Writer, b.span.To)
}

// A Span names a batch that has ended.
type Span struct{ span }

// Span is for Book.Has.
func (b *Batch) Span() Span { return Span{b.span} }

// HasReports reports whether any tablet's is in it.
func (b *Batch) HasReports() bool { return len(b.vehicles) > 0 || b.incidents.rows() > 0 }

func entryOf[T any](sums map[string]*T, name string) *T {
	entry := sums[name]
	if entry == nil {
		entry = new(T)
		sums[name] = entry
	}
	return entry
}

// AddReport adds to a line and a vehicle, and shares what was played among some sites. All without a name count as one.
func (b *Batch) AddReport(line, vehicle string, sites []string, f *experience.Figures) {
	for _, sums := range []*experience.Figures{entryOf(b.lines, line), entryOf(b.vehicles, vehicle)} {
		for figure, value := range f {
			sums[figure] += value
		}
	}
	played, stalled := f[experience.PlayedSeconds], f[experience.StalledSeconds]
	if played+stalled == 0 {
		return
	}
	share, lost := 1/float64(len(sites)), f.LostSeconds()
	for _, site := range sites {
		sums := b.Site(site)
		sums[sitePlayed] += played * share
		sums[siteStalled] += stalled * share
		sums[siteLost] += lost * share
	}
}

// Site gives a site's sums, to add to.
func (b *Batch) Site(name string) *SiteSums { return entryOf(b.sites, name) }

// AddIncident takes one whose copies have the same mark, unless that is 0. It may be from before the batch.
func (b *Batch) AddIncident(i *fleetapi.Incident, mark uint32) {
	c := incidentTable.numbers
	b.incidents.add([]string{i.Vehicle, i.Line, i.Site, i.Next, i.Kind, i.Cause, i.Cellular}, []int64{
		i.From.UnixMilli(), i.To.Sub(i.From).Milliseconds(), int64(i.Count), c[incidentWait].store(i.Seconds),
		c[incidentLon].store(i.Lon), c[incidentLat].store(i.Lat), int64(mark),
	})
}

// AddOutage takes one as far as it is known. Each batch for which it lasts must have it, with the same From.
func (b *Batch) AddOutage(o *fleetapi.Outage) {
	var lasts int64
	if o.Lasts {
		lasts = 1
	}
	b.outages.add([]string{o.Site, o.Fault}, []int64{o.From.UnixMilli(), o.To.UnixMilli(), lasts})
}

// encode makes the file of a batch that has ended.
func (b *Batch) encode() (name string, data []byte, err error) {
	out, hour := newBuilder(cover{b.span}, int64(b.LeftOut)), floorTo(b.span.From, time.Hour)
	ofFigures := func(f *experience.Figures, c int) float64 { return f[figures[c].Figure] }
	out.putAll(siteTable, sumsBlock(siteTable, hour, b.sites, func(s *SiteSums, c int) float64 { return s[c] }))
	out.putAll(lineTable, sumsBlock(lineTable, hour, b.lines, ofFigures))
	out.putAll(vehicleTable, sumsBlock(vehicleTable, hour, b.vehicles, ofFigures))
	b.putEvents(out)
	return out.finish()
}

func (b *Batch) putEvents(out *builder) {
	out.putAll(incidentTable, b.incidents)
	out.putAll(incidentsByLine, b.incidents)
	out.putAll(incidentsBySite, b.incidents)
	out.putAll(outageTable, b.outages)
	out.putAll(silenceTable, b.silences)
	out.putAll(lackTable, b.lacks)
}

func sumsBlock[T any](t *table, hour int64, byName map[string]*T, sum func(*T, int) float64) *block {
	rows, numbers := t.newBlock(), make([]int64, len(t.numbers))
	numbers[0] = hour
	for name, sums := range byName {
		for c := 1; c < len(numbers); c++ {
			numbers[c] = t.numbers[c].store(sum(sums, c-1))
		}
		rows.add([]string{name}, numbers)
	}
	return rows
}

// putAll takes a whole table, in any order.
func (b *builder) putAll(t *table, rows *block) {
	order := make([]int, rows.rows())
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return t.compareRows(rows, i, rows, j) })
	w := b.writer(t)
	for _, row := range order {
		w.put(rows, row)
	}
	w.close()
}
