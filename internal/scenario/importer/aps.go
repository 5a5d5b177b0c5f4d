package importer

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/base/table"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

const mostAmount = 1e9

// listedAP is an entry of a list of access points.
type listedAP struct {
	geo.Position
	// These are unset where the list says nothing.
	storageGB, backhaulMbps, uplinkMbps *float64
	unreachable                         bool
	district                            string
	// isMadeUp marks a district that an earlier import has made up.
	isMadeUp bool
	// labels has a value for each column that could name it, and where is its place in the file.
	labels []string
	where  string
}

// label gives the entry's first name, or its place in the file.
func (a listedAP) label() string {
	return cmp.Or(cmp.Or(a.labels...), strings.ReplaceAll(a.where, " ", ""))
}

// apList collects the city's access points.
type apList struct {
	job     *job
	file    string
	rowWord string
	names   *labels
	entries []listedAP
	// installed has the entry of each of the city's access points.
	installed []listedAP

	registry Registry
}

func (j *job) readAPs() error { return j.readRegisteredAPs(Registry{}, false) }

// readRegisteredAPs drops the rows that lie far from the rest, unless the list is to be registered: those sites exist.
func (j *job) readRegisteredAPs(registry Registry, toRegister bool) error {
	if j.APs == "" {
		return nil
	}
	list := &apList{job: j, file: j.APs, rowWord: "line", registry: registry}
	if err := list.read(); err != nil {
		return err
	}
	check := survey{job: j, file: j.APs, things: "access points", noSwaps: true, name: func(i int) string {
		return fmt.Sprintf("%s (%.60s)", list.entries[i].where, list.entries[i].label())
	}}
	for _, entry := range list.entries {
		check.positions = append(check.positions, entry.Position)
	}
	var far []bool
	if toRegister {
		check.vouch = func(stray []bool) {
			far = slices.Clone(stray)
			clear(stray)
		}
	}
	wild, err := check.wild()
	if err != nil {
		return err
	}
	if err := registry.checkRegion(list.entries, wild); err != nil {
		return fmt.Errorf("%s %w", j.APs, err)
	}
	for i, isFar := range far {
		switch {
		case !isFar || wild[i] || registry.hasAt(list.entries[i].Position):
		case len(registry.APs) == 0: // Nothing says whether it is a slip or an outlying site.
			return fmt.Errorf("%s %s lies far from all the others: is a digit wrong? If it is right, register the list without it first, and then with it",
				j.APs, check.name(i))
		default:
			j.count(j.APs, "new access points kept, although they lie far from all the others: is a digit wrong?", check.name(i))
		}
	}
	list.entries = without(list.entries, wild)
	key, err := list.nameColumn()
	if err != nil {
		return err
	}
	if err := registry.rename(j.city.APs, list.install(key)); err != nil {
		return err
	}
	list.describe()
	return nil
}

// describe gives each access point what the list states, or else what it is registered with, or else the default.
func (l *apList) describe() {
	city := &l.job.city
	registered := map[string]Registered{}
	for _, ap := range l.registry.APs {
		registered[ap.Name] = ap
	}
	districts := make([]string, len(city.APs))
	for i, entry := range l.installed {
		before, known := registered[city.APs[i].Name]
		if !known {
			before = Registered{StorageGB: city.StorageGB, BackhaulMbps: city.BackhaulMbps}
		}
		city.APs[i].StorageGB = *cmp.Or(entry.storageGB, &before.StorageGB)
		city.APs[i].BackhaulMbps = *cmp.Or(entry.backhaulMbps, &before.BackhaulMbps)
		districts[i] = cmp.Or(entry.district, before.District)
		city.APs[i].OwnStorage, city.APs[i].OwnBackhaul = entry.storageGB != nil, entry.backhaulMbps != nil
		city.APs[i].UplinkMbps, city.APs[i].OwnUplink = *cmp.Or(entry.uplinkMbps, new(0.0)), entry.uplinkMbps != nil
		city.APs[i].Unreachable = entry.unreachable
		city.APs[i].MadeUpDistrict = entry.district == "" || entry.isMadeUp
	}
	l.assignDistricts(districts)
}

func (l *apList) read() error {
	const lon, lat, district, storage, backhaul, madeUp, uplink, reachable = 0, 1, 2, 3, 4, 5, 6, 7
	columns := table.Columns(lonHeadings, latHeadings, districtHeadings+"?", "storage_gb|disk_gb?",
		"backhaul_mbps?", "district_made_up?", "uplink_mbps?", "reachable?")
	columns[storage].Thousands, columns[backhaul].Thousands, columns[uplink].Thousands = true, true, true
	l.names = newLabels(&columns, apListHeadings)
	each := func(row *table.Row) {
		entry := listedAP{
			Position: readPosition(row, lon, lat), labels: slices.Clone(l.names.read(row)), where: fmt.Sprint(l.rowWord, " ", row.Line()),
		}
		if row.Given(district) {
			entry.district = row.Text(district)
			entry.isMadeUp = row.Has(madeUp) && row.Bool(madeUp)
		}
		if row.Err() != nil {
			return
		}
		if entry.Position != (geo.Position{}) { // or it will be dropped, and may be a row of units
			entry.storageGB = l.amount(row, storage)
			entry.backhaulMbps = l.amount(row, backhaul)
			entry.uplinkMbps = l.amount(row, uplink)
			entry.unreachable = row.Given(reachable) && !row.Bool(reachable)
			row.StopIfFailed()
		}
		l.entries = append(l.entries, entry)
	}
	reader := l.job.tableReader(l.file)
	extension := filepath.Ext(strings.TrimSuffix(strings.ToLower(l.file), ".gz"))
	if !strings.Contains(extension, "json") {
		return reader.ReadFile(l.file, columns, each)
	}
	records, err := l.job.readGeoJSON(l.file)
	if err != nil {
		return err
	}
	l.rowWord = records.RowWord
	return reader.ReadRecords(records, columns, each)
}

// amount refuses the list for a value that is there but can't be read: dropping the row would lose a real site.
func (l *apList) amount(row *table.Row, column int) *float64 {
	if !row.Given(column) {
		if row.Has(column) {
			l.job.count(l.file, "placeholders in "+row.Heading(column)+" are read as no value", row.Text(column))
		}
		return nil
	}
	value := row.Float(column, 0, mostAmount)
	row.StopIfFailed()
	return &value
}

// nameColumn gives the label that names the entries, or -1 if no one does.
func (l *apList) nameColumn() (int, error) {
	if l.registry.Column != "" {
		key := slices.IndexFunc(l.names.headings, func(heading string) bool { return table.HeadingKey(heading) == table.HeadingKey(l.registry.Column) })
		if key < 0 {
			return 0, fmt.Errorf("%s: --name-column is %q, and the columns that can name access points are %q", l.file, l.registry.Column, l.names.headings)
		}
		return key, nil
	}
	key := l.registry.column(l.entries)
	if key >= 0 {
		return key, nil
	}
	key = l.keyColumn()
	return key, l.checkOtherNumbers(key)
}

// checkOtherNumbers fails a list that no position ties to the registry, if another column than its key has a registered number.
// That site may have moved, or the column may be an export's count of its rows, which --match name takes it for if its heading says so.
func (l *apList) checkOtherNumbers(key int) error {
	registered := map[string]bool{}
	for _, ap := range l.registry.APs {
		registered[nameKey(ap.Name)] = true
	}
	for column, heading := range l.names.headings {
		countsRows := slices.Contains([]string{"fid", "gid", "objectid"}, table.HeadingKey(heading))
		isSettled := column == key || l.registry.Match == ByPosition || l.registry.Match == ByName && countsRows
		at := slices.IndexFunc(l.entries, func(entry listedAP) bool {
			return onlyNumber.MatchString(entry.labels[column]) && registered[nameKey(entry.labels[column])]
		})
		if at >= 0 && !isSettled {
			return fmt.Errorf("%s %s: %s under %q is the name of an access point that is registered elsewhere, so nothing was changed. "+
				"Give --name-column with the heading of the names to go by, which is one of %q", l.file, l.entries[at].where, l.entries[at].labels[column], heading, l.names.headings)
		}
	}
	return nil
}

// install makes the entries the city's access points, and gives the labels of each.
func (l *apList) install(key int) map[int32][]string {
	j := l.job
	labels := map[int32][]string{}
	index := map[string]int32{}
	for _, entry := range l.entries {
		name := entry.label()
		if key >= 0 {
			name = cmp.Or(entry.labels[key], name)
		} else if cmp.Or(entry.labels...) == "" {
			j.count(l.file, "access points have no name, and are named by their place in the file", name)
		}
		ap, taken := index[name]
		if taken && j.city.APs[ap].Lon == entry.Lon && j.city.APs[ap].Lat == entry.Lat {
			j.count(l.file, "rows dropped: the access point is listed twice, at the same position", name)
			j.aps.add(ap, name, entry.labels)
			continue
		}
		for ; taken; _, taken = index[name] {
			j.count(l.file, "access points renamed: another, at another position, has the same name", name)
			name += " (" + entry.where + ")"
		}
		ap = int32(len(j.city.APs))
		index[name] = ap
		labels[ap] = entry.labels
		j.aps.add(ap, name, entry.labels)
		j.city.APs = append(j.city.APs, scenario.AP{Name: name, Lon: entry.Lon, Lat: entry.Lat})
		j.sites = append(j.sites, j.point(entry.Position))
		l.installed = append(l.installed, entry)
	}
	if key >= 0 {
		j.aps.exact = index
	}
	l.noteCrowds()
	return labels
}

// noteCrowds tells of many access points at one position, which is where a geocoder puts the addresses that it can't find.
func (l *apList) noteCrowds() {
	const mostOnAPole = 4
	count := map[geo.Point]int{}
	for _, site := range l.job.sites {
		count[site]++
	}
	for i, site := range l.job.sites {
		if count[site] > mostOnAPole {
			l.job.count(l.file, "access points kept, although many others have the very same position: is it a placeholder?", l.job.city.APs[i].Name)
		}
	}
}

// keyColumn gives the first column in which every entry has a name that none at another position has, or -1.
func (l *apList) keyColumn() int {
	for column, heading := range l.names.headings {
		places := map[string]geo.Position{}
		unsound := slices.ContainsFunc(l.entries, func(entry listedAP) bool {
			name := entry.labels[column]
			earlier, taken := places[name]
			places[name] = entry.Position
			return name == "" || taken && earlier != entry.Position
		})
		if unsound {
			continue
		}
		if len(l.names.headings) > 1 {
			l.job.tell(l.file, "access points are named by %q, the first of %q that tells them apart", heading, l.names.headings)
		}
		return column
	}
	return -1
}

func (l *apList) assignDistricts(districts []string) {
	city := &l.job.city
	if slices.Max(districts) == "" {
		traffic.Divide(city, l.job.sites)
		l.job.tell(l.file, "no districts were given: the access points are divided into %d", len(city.Districts))
		return
	}
	for i, name := range districts {
		if name == "" {
			districts[i] = "other"
			l.job.count(l.file, `access points have no district, and are put in "other"`, city.APs[i].Name)
		}
	}
	listed, registered := scenario.SpellingsOf(districts), l.registry.spellings()
	index := map[string]int32{}
	for i, name := range districts {
		meant := listed.Commonest(name)
		isRespelt := meant != name
		if registered.Has(name) { // Then no other row has a say.
			meant = registered.Meant(name)
			isRespelt = isRespelt && meant != name
		}
		if _, known := index[meant]; !known {
			index[meant] = int32(len(city.Districts))
			city.Districts = append(city.Districts, meant)
		}
		city.APs[i].District = index[meant]
		if isRespelt {
			l.job.count(l.file, "districts are taken for another spelling of a commoner one", name)
		}
	}
}
