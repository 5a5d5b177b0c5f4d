// Package activity is the log that an access point or a tablet keeps with --activity: each piece of
// a chunk that it received, and what else a run is scored from. A file has one JSON object a line.
package activity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"velmora.example/roadside.git/internal/base/jsonlines"
	"velmora.example/roadside.git/internal/media/chunk"
)

// Kind says what an Entry tells. A tablet's pieces have their source as their kind, such as "placed".
type Kind string

// The other kinds.
const (
	// Pull and Fill are pieces that an access point received, for viewers and for a placement.
	Pull Kind = "pull"
	Fill Kind = "fill"
	// Offers lists all the placed copies that an access point offers from now on.
	Offers Kind = "offers"
	// Joined says that a tablet has found which access point is in range.
	Joined Kind = "joined"
	// Verdict says that a tablet has learned that the request it sent at Start won't be served.
	Verdict Kind = "verdict"
)

// Entry is one line. Start and End are a piece's first and last byte.
type Entry struct {
	Kind  Kind      `json:"kind"`
	Start time.Time `json:"start,omitzero"`
	End   time.Time `json:"end"`
	// AP is the access point at the other end, or -1 if there is none.
	AP int32 `json:"ap"`

	// A tablet knows a piece by its view's label and its title, and an access point by its track.
	Label int32         `json:"label,omitzero"`
	Title string        `json:"title,omitzero"`
	Track chunk.TrackID `json:"track,omitzero"`
	Chunk int32         `json:"chunk,omitzero"`
	Rung  int           `json:"rung,omitzero"`
	Bytes int64         `json:"bytes,omitzero"`

	Copies []chunk.ID `json:"copies,omitzero"`
}

// Writer appends entries to a file, each at once, so that a kill loses none. It is safe for concurrent use.
type Writer struct{ lines *jsonlines.Writer }

// Append opens a log, and creates it if need be.
func Append(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &Writer{jsonlines.NewWriter(file)}, nil
}

// Add writes an entry. Close reports any error.
func (w *Writer) Add(e Entry) { w.lines.Write(e) }

// Close closes the file, and gives the first error in writing it.
func (w *Writer) Close() error { return w.lines.Close() }

// Read calls each for the entries of a log. A last one that a kill cut short is left out.
func Read(path string, each func(Entry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	for {
		var e Entry
		err := decoder.Decode(&e)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		each(e)
	}
}
