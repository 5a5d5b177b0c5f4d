package gtfs

import (
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"velmora.example/roadside.git/internal/base/table"
)

const (
	// mostDepth reaches export/2027/operator/gtfs/, and ends the search soon in a folder that was named by mistake.
	mostDepth = 5
	// mostInnerZipBytes bounds a zip file inside another, which must be held in memory. A country's feed is a few hundred MB.
	mostInnerZipBytes = 1 << 30
)

// A file is an entry of a folder or of a zip file.
type file struct {
	path string // with slashes, from the top
	open func() (io.ReadCloser, error)
}

// Load reads the feeds in a zip file or a folder: the one at its top or, if there is none, all
// those in the folders and zip files inside it.
func Load(name string, note Noter) ([]*Feed, error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, err
	}
	var files []file
	if info.IsDir() {
		files, err = listFolder(name, ".", mostDepth)
	} else {
		archive, failure := zip.OpenReader(name)
		if failure != nil {
			return nil, fmt.Errorf("%s: a GTFS feed is a zip file or a folder, and this is neither or is cut short: %w", name, failure)
		}
		defer archive.Close()
		files = listZip(&archive.Reader)
	}
	if err != nil {
		return nil, err
	}
	feeds, err := readFeeds(name, files, note, true)
	if err == nil && len(feeds) == 0 {
		return nil, fmt.Errorf("%s: not a GTFS feed: it has no stop_times.txt", name)
	}
	return feeds, err
}

func listFolder(top, folder string, depth int) (files []file, err error) {
	entries, err := os.ReadDir(filepath.Join(top, folder))
	for _, entry := range entries {
		inner := path.Join(folder, entry.Name())
		full := filepath.Join(top, inner)
		info, failure := os.Stat(full) // follows links
		if failure != nil || !info.IsDir() {
			files = append(files, file{inner, func() (io.ReadCloser, error) { return table.Open(full) }})
		} else if depth > 0 {
			found, failure := listFolder(top, inner, depth-1)
			if failure != nil && !os.IsPermission(failure) { // such as lost+found
				return nil, failure
			}
			files = append(files, found...)
		}
	}
	return files, err
}

// listZip goes by the entries, since their names may have backslashes, a drive or another encoding, which fs.FS refuses.
func listZip(archive *zip.Reader) (files []file) {
	const bzip2Method = 12
	archive.RegisterDecompressor(bzip2Method, func(r io.Reader) io.ReadCloser { return io.NopCloser(bzip2.NewReader(r)) })
	archive.RegisterDecompressor(zstd.ZipMethodWinZip, zstd.ZipDecompressor())
	for _, entry := range archive.File {
		name := path.Clean("/" + strings.ReplaceAll(entry.Name, `\`, "/"))[1:]
		if entry.Mode()&fs.ModeDir == 0 {
			files = append(files, file{name, func() (io.ReadCloser, error) { return openEntry(entry) }})
		}
	}
	return files
}

func openEntry(entry *zip.File) (io.ReadCloser, error) {
	const encrypted = 1
	if entry.Flags&encrypted != 0 {
		return nil, fmt.Errorf("%s needs a password: unpack the zip file, and name the folder", entry.Name)
	}
	content, err := entry.Open()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: unpack the zip file, and name the folder", entry.Name, err)
	}
	return content, nil
}

// tableName gives "stops.txt" for Stops.TXT, stops.csv and stops.txt.gz.
func tableName(file string) string {
	name := strings.ToLower(path.Base(file))
	for _, suffix := range []string{".gz", ".csv", ".txt", ".txt"} { // Windows hides the first .txt, so people add another.
		name = strings.TrimSuffix(name, suffix)
	}
	return name + ".txt"
}

func readFeeds(name string, files []file, note Noter, openZips bool) (feeds []*Feed, err error) {
	folders := map[string]map[string]file{}
	var zips []file
	for _, f := range files {
		folder, base := path.Dir(f.path), path.Base(f.path)
		switch {
		case strings.HasPrefix(base, "._") || strings.Contains(f.path, "__MACOSX/"): // macOS's notes on each file
		case strings.EqualFold(path.Ext(base), ".zip"):
			zips = append(zips, f)
		default:
			if folders[folder] == nil {
				folders[folder] = map[string]file{}
			}
			addTable(folders[folder], f, note)
		}
	}
	maps.DeleteFunc(folders, func(folder string, tables map[string]file) bool {
		_, hasCalls := tables["stop_times.txt"]
		if _, hasTrips := tables["trips.txt"]; hasTrips && !hasCalls {
			note("folders left out: they have trips.txt, but no stop_times.txt", folder)
		}
		return !hasCalls
	})
	for _, folder := range slices.Sorted(maps.Keys(folders)) {
		if folder != "." && folders["."] != nil {
			note("feeds left out: they lie inside the one that is read; name each by itself", folder)
			continue
		}
		feed, err := readFeed(filepath.Join(name, folder), folders[folder], note)
		if err != nil {
			return nil, err
		}
		feeds = append(feeds, feed)
	}
	for _, inner := range zips {
		if len(folders) > 0 || !openZips { // Often it is the very file that the folder was unpacked from.
			note("zip files left out: they lie inside the feed that is read; name each by itself", inner.path)
			continue
		}
		found, err := readInnerZip(filepath.Join(name, inner.path), inner, note)
		if err != nil {
			return nil, err
		}
		feeds = append(feeds, found...)
	}
	return feeds, nil
}

// addTable prefers the name that the format gives, and of two such the later, as unpacking would.
func addTable(tables map[string]file, f file, note Noter) {
	name := tableName(f.path)
	earlier, taken := tables[name]
	tables[name] = f
	if !taken {
		return
	}
	left := earlier
	if path.Base(f.path) != name {
		tables[name], left = earlier, f
	}
	note("files left out: another has the same name", left.path)
}

func readInnerZip(name string, inner file, note Noter) ([]*Feed, error) {
	content, err := inner.open()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	defer content.Close()
	size, err := io.Copy(io.Discard, io.LimitReader(content, mostInnerZipBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if size > mostInnerZipBytes {
		return nil, fmt.Errorf("%s is larger than 1 GiB: name it by itself", name)
	}
	packed := make([]byte, size)
	if err := inner.readInto(packed); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	archive, err := zip.NewReader(bytes.NewReader(packed), size)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	feeds, err := readFeeds(name, listZip(archive), note, false)
	if err == nil && len(feeds) == 0 {
		note("zip files left out: they hold no feed", inner.path)
	}
	return feeds, err
}

func (f file) readInto(buffer []byte) error {
	content, err := f.open()
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.ReadFull(content, buffer)
	return err
}
