package title

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Limits on a title.
const (
	MaxNameBytes     = 255
	MaxPathBytes     = 1024
	MaxTracks        = 256
	MaxChunks        = 1 << 17 // in one track; also the most files in a title
	MaxChunkBytes    = 64 << 20
	MaxManifestBytes = 32 << 20 // encoded or inflated; no track's own encoding is larger
)

// CheckName says why text can't name a title, if it can't. Any printable text can, so escape a
// name wherever it goes into a path, a URL or a page.
func CheckName(name string) error {
	switch {
	case strings.TrimSpace(name) == "":
		return errors.New("a title needs a name")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("the title name %.40q... is longer than %d bytes", name, MaxNameBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the title name %q is not printable UTF-8 text", name)
	case name == "." || name == "..":
		return fmt.Errorf("a title can't be named %q", name)
	}
	return nil
}

// Spelling gives the one spelling of a name, whose accents a keyboard writes as one character and macOS as two.
// Names with the same Spelling name the same title.
func Spelling(name string) string { return norm.NFC.String(name) }

// IsNamed gives a test of whether a name is this one, in any spelling.
func IsNamed(name string) func(string) bool {
	spelling := Spelling(name)
	return func(other string) bool { return Spelling(other) == spelling }
}

// Validate checks the limits, and that every reference within the manifest leads somewhere.
func (m *Manifest) Validate() error {
	if err := CheckName(m.Name); err != nil {
		return err
	}
	if len(m.Tracks) == 0 || len(m.Tracks) > MaxTracks {
		return fmt.Errorf("the title has %d tracks, and must have 1 to %d", len(m.Tracks), MaxTracks)
	}
	seen := make(map[string]bool, len(m.Tracks))
	for i := range m.Tracks {
		t := &m.Tracks[i]
		if err := t.validate(); err != nil {
			return err
		}
		if seen[t.Playlist] {
			return fmt.Errorf("track %q is listed twice", t.Playlist)
		}
		seen[t.Playlist] = true
	}
	if len(m.Files) > MaxChunks {
		return fmt.Errorf("the title has %d files, and the limit is %d", len(m.Files), MaxChunks)
	}
	for i, f := range m.Files {
		if i > 0 && m.Files[i-1].Path >= f.Path {
			return fmt.Errorf("file %q is out of order or listed twice", f.Path)
		}
		if err := m.validateFile(f); err != nil {
			return err
		}
	}
	if m.File(m.Entry) == nil {
		return fmt.Errorf("the entry playlist %q is not among the files", m.Entry)
	}
	return errors.Join(m.Details.validate(), m.validateFindings(), m.validateLastResorts())
}

func (m *Manifest) validateLastResorts() error {
	if len(m.Lack) > maxLackBytes || strings.ContainsFunc(string(m.Lack), unicode.IsControl) {
		return fmt.Errorf("the cause of having no last resort is not printable text of up to %d bytes", maxLackBytes)
	}
	ended := map[int]bool{}
	for i := range m.Tracks {
		lead := m.Tracks[i].LastResortOf
		if lead == nil {
			continue
		}
		hasFinding := slices.ContainsFunc(m.Findings, func(f Finding) bool { return f.Track == i })
		if m.isNoLadder([]int{i, *lead}) || m.Tracks[*lead].LastResortOf != nil || ended[*lead] || hasFinding {
			return fmt.Errorf("track %d can't be the last resort of track %d", i, *lead)
		}
		ended[*lead] = true
	}
	return nil
}

func (m *Manifest) validateFindings() error {
	leads := map[int]int{}
	for _, f := range m.Findings {
		_, repeated := leads[f.Track]
		if f.Track < 0 || f.Track >= len(m.Tracks) || repeated {
			return fmt.Errorf("a finding is of track %d, which doesn't exist or has another", f.Track)
		}
		if slices.ContainsFunc(f.Sounds, m.isNoLadder) {
			return errors.New("a finding has a ladder of sound whose tracks don't exist or differ in their chunks")
		}
		lead := f.Largest()
		leads[f.Track] = lead
		if lead == NoPicture {
			continue
		}
		leadsLead, listed := leads[lead]
		if !listed || leadsLead != lead || len(m.Tracks[lead].Chunks) != len(m.Tracks[f.Track].Chunks) {
			return fmt.Errorf("track %d can't be in a ladder that begins with track %d", f.Track, lead)
		}
	}
	return nil
}

func (m *Manifest) isNoLadder(tracks []int) bool {
	return len(tracks) == 0 || slices.ContainsFunc(tracks, func(track int) bool {
		return track < 0 || track >= len(m.Tracks) || len(m.Tracks[track].Chunks) != len(m.Tracks[tracks[0]].Chunks)
	})
}

func (m *Manifest) validateFile(f File) error {
	if !fs.ValidPath(f.Path) || f.Path == "." || len(f.Path) > MaxPathBytes {
		return fmt.Errorf("%.80q is not a path inside a package", f.Path)
	}
	for _, p := range f.Parts {
		if len(p.Inline) > 0 {
			continue
		}
		if p.Track < 0 || int(p.Track) >= len(m.Tracks) || p.Index < 0 || int(p.Index) >= len(m.Tracks[p.Track].Chunks) {
			return fmt.Errorf("file %q refers to chunk %d of track %d, which doesn't exist", f.Path, p.Index, p.Track)
		}
	}
	return nil
}

func (t *Track) validate() error {
	if len(t.Playlist) > MaxPathBytes {
		return fmt.Errorf("the playlist path %.80q is longer than %d bytes", t.Playlist, MaxPathBytes)
	}
	if len(t.Chunks) == 0 || len(t.Chunks) > MaxChunks {
		return fmt.Errorf("track %q has %d chunks, and must have 1 to %d", t.Playlist, len(t.Chunks), MaxChunks)
	}
	if !(t.Share >= 0 && t.Share <= 1) {
		return fmt.Errorf("track %q has a share of %v, which is not between 0 and 1", t.Playlist, t.Share)
	}
	for i, c := range t.Chunks {
		if c.Size <= 0 || c.Size > MaxChunkBytes {
			return fmt.Errorf("chunk %d of track %q has %d bytes, and must have 1 to %d", i, t.Playlist, c.Size, MaxChunkBytes)
		}
		if c.Micros == 0 {
			return fmt.Errorf("chunk %d of track %q has no playing time", i, t.Playlist)
		}
	}
	return nil
}
