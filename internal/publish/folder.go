package publish

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/text/unicode/norm"

	"velmora.example/roadside.git/internal/media/hls"
)

// maxPlaylistBytes is room for title.MaxChunks entries of 128 bytes.
const maxPlaylistBytes = 16 << 20

var errMissing = errors.New("is missing")

// folder is a package's root. Its methods take slash-separated paths, and follow no link out of it.
type folder struct {
	path string
	// over, if set, is a folder whose files are added to the package, or take the place of its own.
	over string
	// made has files that are only in memory, and take the place of its own too.
	made map[string][]byte
	// files is shown each of the folder's own files that is opened.
	files *witness
}

type openFile interface {
	io.ReaderAt
	io.Closer
}

type madeFile struct{ *bytes.Reader }

func (madeFile) Close() error { return nil }

func (d folder) open(name string) (openFile, int64, error) {
	if d.over != "" {
		f, size, err := folder{path: d.over, files: newWitness()}.open(name)
		if !errors.Is(err, errMissing) {
			return f, size, err
		}
	}
	if d.made[name] != nil {
		return madeFile{bytes.NewReader(d.made[name])}, int64(len(d.made[name])), nil
	}
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return nil, 0, err
	}
	defer root.Close()
	changed := d.files.look(filepath.Join(d.path, filepath.FromSlash(name)))
	info, err := root.Stat(filepath.FromSlash(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, 0, fmt.Errorf("%s %w from %s", name, errMissing, d.path)
	case err != nil:
		return nil, 0, fmt.Errorf("can't read %s within the package: %w", name, err)
	case !info.Mode().IsRegular():
		return nil, 0, fmt.Errorf("%s is not a file", name)
	case changed != nil:
		return nil, 0, changed
	}
	f, err := root.Open(filepath.FromSlash(name))
	return f, info.Size(), err
}

func (d folder) size(name string) (int64, error) {
	f, size, err := d.open(name)
	if err != nil {
		return 0, err
	}
	return size, f.Close()
}

func (d folder) readAt(name string, offset int64, into []byte) error {
	f, _, err := d.open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.ReadAt(into, offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s %w", name, errChanged)
	} else if err != nil {
		return err
	}
	return nil
}

// read reads a stretch of a file, which may be no larger than a playlist.
func (d folder) read(r hls.Range) ([]byte, error) { return d.readUpTo(r, maxPlaylistBytes) }

func (d folder) readUpTo(r hls.Range, limit int64) ([]byte, error) {
	size, err := d.size(r.Path)
	if err != nil {
		return nil, err
	}
	if r.Size != hls.WholeFile {
		size = r.Size
	}
	if size > limit {
		return nil, fmt.Errorf("%s has %d bytes, and no such file may have more than %d", r.Path, size, limit)
	}
	b := make([]byte, size)
	return b, d.readAt(r.Path, r.Offset, b)
}

func (d folder) readFile(name string) ([]byte, error) {
	return d.read(hls.Range{Ref: hls.Ref{Path: name}, Size: hls.WholeFile})
}

func (d folder) playlist(top *hls.Playlist, name string) (*hls.Playlist, error) {
	text, err := d.readFile(name)
	if err != nil {
		return nil, err
	}
	p, err := hls.ParseUnder(top, name, text)
	if err != nil {
		return nil, err
	}
	return p, cmp.Or(p.Flaw, p.StrictFault())
}

func (d folder) has(name string) bool {
	_, err := d.size(name)
	return err == nil
}

// lookAlike names the file that a missing one was probably meant to be, and says what to do.
func (d folder) lookAlike(from string, ref hls.Ref) (advice string) {
	literal := path.Join(path.Dir(from), ref.URI)
	if d.has(literal) {
		return fmt.Sprintf("%q is there, but #, ? and %% have a meaning in a URI: rename the file, or escape its name as %s", literal, hls.Escape(ref.URI))
	}
	root, err := os.OpenRoot(d.path)
	if err != nil {
		return ""
	}
	defer root.Close()
	entries, _ := fs.ReadDir(root.FS(), path.Dir(ref.Path)) // no folder, no advice
	for _, e := range entries {
		if strings.EqualFold(norm.NFC.String(e.Name()), norm.NFC.String(path.Base(ref.Path))) {
			return fmt.Sprintf("%+q is there, which differs in case or in how accents are encoded: rename it", e.Name())
		}
	}
	return ""
}

// playlists names the playlists directly in the folder.
func (d folder) playlists() ([]string, error) {
	entries, err := os.ReadDir(d.path)
	var names []string
	for _, e := range entries {
		if isPlaylist(e.Name()) && !strings.HasPrefix(e.Name(), ".") {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// findEntry picks the folder's one multivariant playlist, or its only playlist.
func (d folder) findEntry() (string, error) {
	names, err := d.playlists()
	if err != nil {
		return "", err
	}
	if len(names) == 0 {
		return "", fmt.Errorf("%s has no .m3u8 playlist", d.path)
	}
	var tops []string
	var unreadable error
	for _, name := range names {
		p, err := d.playlist(nil, name)
		if err != nil {
			unreadable = errors.Join(unreadable, err)
		} else if len(p.Renditions) > 0 || len(names) == 1 {
			tops = append(tops, name)
		}
	}
	switch {
	case len(tops) == 1:
		return tops[0], nil
	case unreadable != nil:
		return "", unreadable
	}
	return "", fmt.Errorf("can't tell which playlist in %s a player should open: name one of %q", d.path, names)
}

func isPlaylist(name string) bool {
	ext := strings.ToLower(filepath.Ext(name))
	return ext == ".m3u8" || ext == ".m3u"
}
