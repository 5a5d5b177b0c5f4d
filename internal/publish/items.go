package publish

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/table"
	"velmora.example/roadside.git/internal/media/title"
)

// Item is one title to publish.
type Item struct {
	Name string
	// Source is an HLS playlist, a folder with one, or a video file.
	Source string
	// Forecast is the expected number of views, in the same unit for all titles. If it is nil, the title keeps its own.
	Forecast *float64
	// Shares gives, by playlist, the fraction of those views that play a track. The other tracks keep theirs.
	Shares  map[string]float64
	Licence originapi.Licence
	Details Details
	Length  Length
	// IsListed marks a row of a table, or an entry of a folder of titles. Those are run again, and so undo no takedown.
	IsListed bool
}

var videoExtensions = []string{".3gp", ".avi", ".flv", ".m2ts", ".m4v", ".mkv", ".mov", ".mp4", ".mpeg", ".mpg", ".mts", ".mxf", ".ogv", ".ts", ".webm", ".wmv"}

// Items lists the titles at source, which is one of:
//
//   - a playlist, a folder with playlists, or a video file: one title, named after it
//   - any other folder: a title for each folder and video file in it
//   - a .csv table with the columns title, path and, optionally, forecast, shares, from, until, length and those of Details
//
// Skipped names the other files in a folder. A table is refused if it has a value in any other column but the ignored ones.
func Items(source string, ignoredColumns ...string) (items []Item, skipped []string, err error) {
	info, err := os.Stat(source)
	if err != nil {
		return nil, nil, err
	}
	if source, err = filepath.Abs(source); err != nil {
		return nil, nil, err
	}
	lower := strings.ToLower(source)
	switch playlists, _ := (folder{path: source}).playlists(); {
	case info.IsDir() && len(playlists) == 0:
		items, skipped, err = folderItems(source)
	case !info.IsDir() && (strings.HasSuffix(lower, ".csv") || strings.HasSuffix(lower, ".csv.gz") || strings.HasSuffix(lower, ".tsv")):
		items, err = listItems(source, ignoredColumns)
	default:
		items = []Item{{Name: defaultName(source, info.IsDir()), Source: source}}
		return items, nil, checkDistinct(items)
	}
	for i := range items {
		items[i].IsListed = true
	}
	if err == nil && len(items) == 0 {
		err = fmt.Errorf("%s has no playlists, videos or titles in it", source)
	}
	if err != nil {
		return nil, nil, err
	}
	return items, skipped, checkDistinct(items)
}

// defaultName calls a package after its folder, and a video after its file.
func defaultName(source string, isDir bool) string {
	switch {
	case isDir:
		return filepath.Base(source)
	case isPlaylist(source):
		return filepath.Base(filepath.Dir(source))
	}
	return strings.TrimSuffix(filepath.Base(source), filepath.Ext(source))
}

func folderItems(dir string) (items []Item, skipped []string, err error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	for _, e := range entries {
		source := filepath.Join(dir, e.Name())
		if strings.HasPrefix(e.Name(), ".") {
			if err := checkHidden(source); err != nil {
				return nil, nil, err
			}
			continue
		}
		if isOfTheSystem(source) {
			continue
		}
		info, err := os.Stat(source)
		if err != nil {
			return nil, nil, err
		}
		if isDASH(source) {
			return nil, nil, fmt.Errorf("the files beside %s may be its streams, and no titles: publish that file, or a .csv list of the titles", source)
		}
		if info.IsDir() || isNamedAsVideo(source) {
			items = append(items, Item{Name: defaultName(source, info.IsDir()), Source: source})
		} else {
			skipped = append(skipped, e.Name())
		}
	}
	return items, skipped, nil
}

// systemFolders are those that Linux, Windows, macOS and file servers keep on a disk, besides the ones that begin with a dot.
var systemFolders = []string{
	"lost+found", "system volume information", "$recycle.bin", "recycler", "recycled", "found.000",
	"__macosx", "network trash folder", "temporary items", "@eadir", "#recycle", "#snapshot", "@recycle", "@recently-snapshot", "lost.dir",
}

// isOfTheSystem is false for a package, whatever its name.
func isOfTheSystem(source string) bool {
	if !slices.Contains(systemFolders, strings.ToLower(filepath.Base(source))) {
		return false
	}
	playlists, _ := (folder{path: source}).playlists() // Most of them can't be listed.
	return len(playlists) == 0
}

func isNamedAsVideo(path string) bool {
	return slices.Contains(videoExtensions, strings.ToLower(filepath.Ext(path)))
}

// checkHidden refuses a package or video whose name begins with a dot, which may be its title's, or be meant to hide it.
func checkHidden(source string) error {
	isMacMetadata := strings.HasPrefix(filepath.Base(source), "._")
	playlists, _ := (folder{path: source}).playlists() // What can't be listed is no package.
	if isMacMetadata || len(playlists) == 0 && !isNamedAsVideo(source) {
		return nil
	}
	return fmt.Errorf("%s may be a title, or be meant to stay hidden: publish a .csv list of the titles, or move it out of the folder", source)
}

// listedPath finds a file that a list names. An accent may be one character in the list and two on the
// disk, or the reverse, since macOS writes it as two.
func listedPath(folder, path string) string {
	if filepath.IsAbs(path) {
		folder = ""
	}
	for _, spelling := range []string{path, norm.NFC.String(path), norm.NFD.String(path)} {
		found := filepath.Join(folder, spelling)
		_, err := os.Stat(found)
		if err == nil {
			return found
		}
	}
	return filepath.Join(folder, path)
}

func listItems(list string, ignored []string) (items []Item, err error) {
	const name, source, views, shares, from, until, length = 0, 1, 2, 3, 4, 5, 6
	columns := table.Columns("title|name", "path|source|file", "forecast?", "shares?", "from|licence_from|license_from?", "until|licence_until|license_until?")
	columns[views].Thousands = true
	columns = append(append(columns, lengthColumn), detailColumns...)
	err = table.ReadFile(list, columns, func(row *table.Row) {
		checkAllRead(row, ignored)
		item := Item{Name: row.Text(name), Source: row.Text(source)}
		if row.Has(views) {
			item.Forecast = new(row.Float(views, 0, math.MaxFloat32))
		}
		if err := checkName(item.Name); err != nil {
			row.Fail(name, "can't be used: %v", err)
		}
		item.Source = listedPath(filepath.Dir(list), item.Source)
		if _, err := os.Stat(item.Source); err != nil {
			row.Fail(source, "can't be read: %v", err)
		}
		var err error
		if item.Shares, err = ParseShares(strings.Fields(row.TextOr(shares, ""))); err != nil {
			row.Fail(shares, "can't be used: %v", err)
		}
		checkEnded(row, views, shares, from, until)
		item.Licence = readLicence(row, from, until)
		item.Details = readDetails(row, length+1, filepath.Dir(list), ignored)
		item.Length = readLength(row, length, ignored)
		items = append(items, item)
	})
	return items, err
}

func isAmong(headings []string, heading string) bool {
	return slices.ContainsFunc(headings, func(other string) bool { return table.HeadingKey(other) == table.HeadingKey(heading) })
}

// checkAllRead fails a row with a value that would be dropped unasked. Nothing in a cell or its heading shows that it is
// no embargo, and a title whose embargo is dropped opens at once.
func checkAllRead(row *table.Row, ignored []string) {
	var cells, flags []string
	for heading, cell := range row.Unused() {
		if cell != "" && !isAmong(ignored, heading) {
			heading = strings.Join(strings.Fields(heading), " ")
			cells = append(cells, fmt.Sprintf("%.40q under %.80q", cell, heading))
			flags = append(flags, "--ignore-column '"+strings.Map(plainInShell, heading)+"'")
		}
	}
	if len(cells) > 0 {
		row.FailWhole(fmt.Sprintf("%s would be left out: head a column of licence dates from or until, and if there is none among these, give %s",
			strings.Join(cells, ", "), strings.Join(flags, " ")))
	}
}

// plainInShell drops what would end a quoted word or act on a terminal. Headings match without it.
func plainInShell(r rune) rune {
	if r == '\'' || !unicode.IsPrint(r) {
		return -1
	}
	return r
}

const cutShort = "the file ends in the middle of this row: is it cut short? If it is whole, end the row with a line break"

// checkEnded fails a last row that may have lost one of these columns.
func checkEnded(row *table.Row, columns ...int) {
	for _, column := range columns {
		if row.EndsBefore(column) {
			row.Fail(column, "is missing, and %s", cutShort)
		}
	}
}

// ParseShares reads pairs such as "720p.m3u8=0.8".
func ParseShares(pairs []string) (map[string]float64, error) {
	shares := make(map[string]float64, len(pairs))
	for _, pair := range pairs {
		at := strings.LastIndex(pair, "=")
		share, err := strconv.ParseFloat(pair[at+1:], 64)
		if at < 0 || err != nil || !(share >= 0 && share <= 1) {
			return nil, fmt.Errorf("%q is not PLAYLIST=SHARE, with a share from 0 to 1", pair)
		}
		shares[pair[:at]] = share
	}
	return shares, nil
}

func checkDistinct(items []Item) error {
	sources := make(map[string]string, len(items))
	for _, item := range items {
		name := title.Spelling(item.Name)
		if other, taken := sources[name]; taken {
			return fmt.Errorf("%s and %s would both be the title %q", other, item.Source, item.Name)
		}
		sources[name] = item.Source
	}
	return nil
}
