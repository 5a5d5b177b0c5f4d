package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"strconv"

	"github.com/klauspost/compress/gzip"

	"velmora.example/roadside.git/internal/scenario"
)

// A site has the seconds of the scored window that its links spent on each job. Packets' headers are included.
type site struct {
	radio float64
	// radioAtBest is what the same bytes would have taken at the best moment of each contact.
	radioAtBest        float64
	pull, fill, uplink float64
	// visited has the seconds in which a vehicle with a viewer had joined.
	visited float64
}

// links adds a transfer log up by site.
type links struct {
	city   *scenario.City
	live   *scenario.Live
	aps    map[string]int
	views  map[string]*scenario.View
	sites  []site
	chunks map[string][]float64 // the seconds from first to last byte of whole full-size chunks, by the row's kind
}

func newLinks(city *scenario.City, live *scenario.Live) *links {
	l := &links{
		city: city, live: live, sites: make([]site, len(city.APs)),
		aps: map[string]int{}, views: map[string]*scenario.View{}, chunks: map[string][]float64{},
	}
	for i, ap := range city.APs {
		l.aps[ap.Name] = i
	}
	for i := range live.Views {
		l.views[live.Views[i].Name] = &live.Views[i]
	}
	l.countVisits()
	return l
}

func (l *links) countVisits() {
	visits := make([][][2]float64, len(l.sites))
	for _, v := range l.live.Views {
		from, to := max(v.Start, l.city.ScoreFromS), min(v.Start+float64(v.Chunks)*l.city.ChunkS, l.city.ScoreToS)
		for _, c := range l.live.Vehicles[v.Vehicle].Contacts {
			if begin, end := max(from, float64(c.Enter)+l.city.JoinS), min(to, float64(c.Leave)); begin < end {
				visits[c.AP] = append(visits[c.AP], [2]float64{begin, end})
			}
		}
	}
	for ap, spans := range visits {
		slices.SortFunc(spans, func(a, b [2]float64) int { return cmp.Compare(a[0], b[0]) })
		reached := 0.0
		for _, span := range spans {
			l.sites[ap].visited += max(0, span[1]-max(span[0], reached))
			reached = max(reached, span[1])
		}
	}
}

// read takes a gzipped log with its columns in the order in which roadside writes them.
func (l *links) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	rows := csv.NewReader(unzipped)
	rows.ReuseRecord = true
	for line := 1; ; line++ {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && line > 1 {
			err = l.add(row)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, line, err)
		}
	}
}

func (l *links) add(row []string) error {
	kind, ap, view, from := row[0], row[3], row[4], row[8]
	start, startErr := strconv.ParseFloat(row[1], 64)
	end, endErr := strconv.ParseFloat(row[2], 64)
	bytes, bytesErr := strconv.ParseFloat(row[7], 64)
	if middle := (start + end) / 2; middle < l.city.ScoreFromS || middle >= l.city.ScoreToS || kind == "holds" {
		return errors.Join(startErr, endErr, bytesErr)
	}
	if int64(bytes) == l.city.ChunkBytes && slices.Contains(timedKinds, kind) {
		l.chunks[kind] = append(l.chunks[kind], end-start)
	}
	index, atSite := l.aps[ap]
	if !atSite {
		return nil
	}
	s, backhaul := &l.sites[index], func(ap int) float64 { return bytes / payloadRate(l.city.APs[ap].BackhaulMbps) }
	switch {
	case view != "":
		l.addAirtime(s, int32(index), l.views[view], start, end, bytes)
	case kind == "pull":
		s.pull += backhaul(index)
	default:
		s.fill += backhaul(index)
	}
	if sender, found := l.aps[from]; found {
		l.sites[sender].uplink += backhaul(sender)
	}
	return errors.Join(startErr, endErr, bytesErr)
}

var timedKinds = []string{"placed", "passed", "pull", "cellular"}

func payloadRate(mbps float64) float64 { return scenario.BytesPerSecond(mbps) * scenario.Payload }

func (l *links) addAirtime(s *site, ap int32, view *scenario.View, start, end, bytes float64) {
	contacts := l.live.Vehicles[view.Vehicle].Contacts
	i := sort.Search(len(contacts), func(i int) bool { return float64(contacts[i].Leave) >= (start+end)/2 })
	if i == len(contacts) || contacts[i].AP != ap {
		return // A sum of control bytes may lie at a contact's very edge.
	}
	const samples = 4
	share := 0.0
	for n := range samples {
		at, _ := l.city.RadioShare(contacts[i], start+(end-start)*(float64(n)+0.5)/samples)
		share += at / samples
	}
	seconds := bytes / payloadRate(l.city.RadioAPMbps)
	s.radio += seconds / share
	s.radioAtBest += seconds / contacts[i].Signal()
}

func (l *links) write(out io.Writer) {
	window := l.city.ScoreToS - l.city.ScoreFromS
	column := func(sites []site, of func(site) float64) (seconds []float64) {
		for _, s := range sites {
			seconds = append(seconds, of(s))
		}
		return seconds
	}
	jobs := []struct {
		name string
		of   func(site) float64
	}{
		{"a viewer in range", func(s site) float64 { return s.visited }},
		{"radio sending", func(s site) float64 { return s.radio }},
		{"the same at each contact's best rate", func(s site) float64 { return s.radioAtBest }},
		{"downlink: relays and staging", func(s site) float64 { return s.pull }},
		{"downlink: filling and control", func(s site) float64 { return s.fill }},
		{"uplink: to neighbours", func(s site) float64 { return s.uplink }},
	}
	fmt.Fprintf(out, "| a site's seconds, of %.0f | %s", window, spreadHeader)
	for _, job := range jobs {
		fmt.Fprintf(out, "| %s | %s |\n", job.name, spread(column(l.sites, job.of)))
	}

	byLoad := slices.SortedFunc(slices.Values(l.sites), func(a, b site) int { return cmp.Compare(a.radio, b.radio) })
	tenths := func(from, to int) []site { return byLoad[len(byLoad)*from/10 : len(byLoad)*to/10] }
	fmt.Fprint(out, "\n| % of the window, with sites ranked by airtime | all | the quiet half | up to 90% | the busiest tenth |\n| --- | --- | --- | --- | --- |\n")
	for _, job := range jobs {
		fmt.Fprintf(out, "| %s |", job.name)
		for _, group := range [][]site{byLoad, tenths(0, 5), tenths(0, 9), tenths(9, 10)} {
			sum := 0.0
			for _, s := range group {
				sum += job.of(s)
			}
			fmt.Fprintf(out, " %.1f |", 100*sum/window/float64(len(group)))
		}
		fmt.Fprintln(out)
	}

	fmt.Fprintf(out, "\n| a full chunk's seconds, first to last byte | %s", spreadHeader)
	for _, kind := range timedKinds {
		fmt.Fprintf(out, "| %s | %s |\n", kind, spread(l.chunks[kind]))
	}
}
