package scenario

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/table"
)

// Load reads a whole scenario. It reads history/ and live/ side by side, so it takes about as long
// as LoadCity alone.
func Load(dir string, options ...Option) (*City, *Live, error) {
	city, err := LoadMap(dir, options...)
	if err != nil {
		return nil, nil, err
	}
	var live *Live
	var group errgroup.Group
	group.Go(func() error { return city.loadHistory(dir) })
	group.Go(func() (err error) {
		live, err = LoadLive(dir, city)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return city, live, nil
}

// LoadCity reads all of a scenario but live/.
func LoadCity(dir string, options ...Option) (*City, error) {
	city, err := LoadMap(dir, options...)
	if err != nil {
		return nil, err
	}
	if err := city.loadHistory(dir); err != nil {
		return nil, err
	}
	return city, nil
}

// LoadMap reads all of a scenario but history/ and live/.
func LoadMap(dir string, options ...Option) (*City, error) {
	physics, err := LoadPhysics(filepath.Join(dir, physicsFile))
	if err != nil {
		return nil, err
	}
	city := &City{Physics: physics}
	if city.Nodes, city.Roads, err = LoadRoads(dir); err != nil {
		return nil, err
	}
	if err := city.loadAPs(dir); err != nil {
		return nil, err
	}
	if err := titlesTable.read(dir, titleReader(&city.Titles)); err != nil {
		return nil, err
	}
	if len(city.Titles) == 0 {
		return nil, fmt.Errorf("%s lists no title", filepath.Join(dir, titlesTable.name))
	}
	if err := CheckAxes(city.Nodes, city.APs); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, apsTable.name), err)
	}
	warnOfStrays(city.APs)
	for _, apply := range options {
		apply(city)
	}
	if err := city.loadAnnouncements(dir); err != nil {
		return nil, err
	}
	return city, nil
}

// LoadRoads reads only nodes.csv and roads.csv.
func LoadRoads(dir string) (nodes []Node, roads []Road, err error) {
	index := names{}
	err = nodesTable.read(dir, func(row *table.Row) {
		node := Node{Name: index.declare(row)}
		node.Lon, node.Lat = Position(row, 1, 2)
		nodes = append(nodes, node)
	})
	if err != nil {
		return nil, nil, err
	}
	err = roadsTable.read(dir, func(row *table.Row) {
		road := Road{
			From: index.find(row, 0, nodesTable), To: index.find(row, 1, nodesTable),
			LengthM: row.Float(2, 0, maxAmount), SpeedKmh: row.Float(3, 0, maxAmount),
		}
		if road.SpeedKmh == 0 {
			row.Fail(3, "must be above 0")
		}
		roads = append(roads, road)
	})
	return nodes, roads, err
}

// LoadTitles reads a table laid out like titles.csv.
func LoadTitles(path string) (titles []Title, err error) {
	err = table.ReadFile(path, titlesTable.columns, titleReader(&titles))
	return titles, err
}

func titleReader(titles *[]Title) func(*table.Row) {
	index := names{}
	return func(row *table.Row) {
		*titles = append(*titles, Title{
			Name:     index.declare(row),
			Chunks:   row.Int(1, 1, maxChunks),
			Forecast: row.Float(2, 0, maxAmount),
			Status:   choose(row, 3, StatusLive, StatusNew, StatusRetiring),
			Recent:   row.Has(4) && row.Bool(4),
		})
	}
}

func (c *City) loadAPs(dir string) error {
	index, districts := names{}, names{}
	err := apsTable.read(dir, func(row *table.Row) {
		ap := AP{Name: index.declare(row)}
		ap.Lon, ap.Lat = Position(row, 1, 2)
		var first bool
		if ap.District, first = districts.intern(row.Text(3)); first {
			c.Districts = append(c.Districts, row.Text(3))
		}
		ap.StorageGB = row.FloatOr(4, 0, maxAmount, c.StorageGB)
		ap.BackhaulMbps = row.FloatOr(5, 0, maxAmount, c.BackhaulMbps)
		ap.OwnStorage, ap.OwnBackhaul = row.Has(4), row.Has(5)
		ap.MadeUpDistrict = row.Has(6) && row.Bool(6)
		ap.UplinkMbps, ap.OwnUplink = row.FloatOr(7, 0, maxAmount, 0), row.Has(7)
		ap.Unreachable = row.Has(8) && !row.Bool(8)
		c.APs = append(c.APs, ap)
	})
	if err == nil && len(c.APs) == 0 {
		return fmt.Errorf("%s lists no access point", filepath.Join(dir, apsTable.name))
	}
	return err
}

func (c *City) loadHistory(dir string) (err error) {
	dir = filepath.Join(dir, historyDir)
	if _, err := os.Stat(dir); os.IsNotExist(err) {
		slog.Warn("no measured traffic or views: planning from the roads and the forecasts", "missing", dir)
		return nil
	}
	c.History, err = c.loadPeriod(dir)
	return err
}

func (c *City) apNames() names { return indexNames(c.APs, func(ap AP) string { return ap.Name }) }

func (c *City) titleNames() names {
	return indexNames(c.Titles, func(title Title) string { return title.Name })
}

func choose[T ~string](row *table.Row, column int, options ...T) T {
	words := make([]string, len(options))
	for i, option := range options {
		words[i] = string(option)
	}
	return options[row.Choice(column, words...)]
}
