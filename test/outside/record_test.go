//go:build linux

package outside

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// A span is when something began and ended, in seconds on the recorder's one clock.
type span struct{ From, To float64 }

func (s span) took() float64        { return s.To - s.From }
func (s span) overlaps(t span) bool { return s.From <= t.To && t.From <= s.To }

// A change is an operator's command on one title. Only one is under way for a title at a time.
type change struct {
	span
	Verb, Title string
	// Edition counts the attempts to publish the title, and Hashes are that edition's chunks.
	Edition int
	Hashes  []string
	Version uint64
	Err     string
	// Killed is set if the end of the faults cut the command short.
	Killed  bool
	Starved float64
}

// A lookup is an origin node's signed word on a title.
type lookup struct {
	span
	Node, Title, State string
	Version            uint64
}

// A manifest is what the origin says that a version consists of.
type manifest struct {
	Title   string
	Version uint64
	Track   chunk.TrackID
	Hashes  []string
}

// A read is a request to one origin node for an acknowledged chunk.
type read struct {
	span
	Node, Title, Want, Got string
	Edition, Status        int
	// Alone is set at the end, when the node is healed and the others are paused.
	Alone bool
}

// An opening is a player's request for a title. Edition comes from the playlist, and is 0 if it failed.
type opening struct {
	span
	Tablet, Title   string
	Status, Edition int
	Starved         float64
}

// A play is a player's request for a chunk.
type play struct {
	span
	Tablet, Title, Got, Err string
	Edition, Index          int
	Starved                 float64
	// Buffered is the seconds that the player could still play when it asked.
	Buffered float64
}

// An offer is an access point's answer to a hello.
type offer struct {
	span
	AP           int
	Sent, Number placement.Number
	Placed       map[chunk.TrackID]chunk.Set
	// ByPass is set if the caller came as a tablet.
	ByPass bool
	// Census is set if the offer is part of one.
	Census census
}

// A census asks access points for all their offers, at a time when these should not change.
type census string

const (
	beforeCut, final = census("before the cut"), census("final")
	// These two are on either side of a restart that has no origin to fill from.
	beforeRestart, afterRestart = census("before a restart"), census("after a restart")
)

// An ask is a request to an access point for a chunk, from byte Offset.
type ask struct {
	span
	AP           int
	Chunk        chunk.ID
	Offset       int64
	Within       float64
	Sent, Number placement.Number
	Placed       bool
	// Verdict is the first answer, at VerdictAt. Outcome says how an admitted request ended.
	Verdict, Outcome string
	VerdictAt        float64
	// Looked is when the connection was last known to work.
	Looked   float64
	Got, Err string
	// Offered is set if the chunk had just been offered, and the access point's number was still the same afterwards.
	Offered bool
	ByPass  bool
	// Switched is set if it was not delivered, and the access point then had a newer number than in its answer.
	Switched bool
	Starved  float64
}

// An activation is a signed record that some node showed, and the placement that it names if that could be had.
type activation struct {
	Number placement.Number
	Digest string
	Signed bool
	Blob   []byte
}

// A report is an answer to the operator's request for the status.
type report struct {
	span
	Active placement.Number
	Repair string
}

// A fault is something done to a node, or with Kind "exit" a process that ended by itself.
type fault struct {
	span
	Node, Kind string
}

// A duty is something that must work once the faults are over, or that must always be refused.
type duty struct {
	span
	Promise   promise
	What, Err string
}

// A hangUp lasts from when an access point is paused, and a player asks for a title, until the tablet drops the connection.
type hangUp struct{ span }

// A record is all that the clients sent and got back, and all that was done to the nodes.
type record struct {
	Changes     []change
	Lookups     []lookup
	Manifests   []manifest
	Reads       []read
	Openings    []opening
	Plays       []play
	Offers      []offer
	Asks        []ask
	Activations []activation
	Reports     []report
	Faults      []fault
	Duties      []duty
	HangUps     []hangUp
}

// A recorder adds to a record from many goroutines.
type recorder struct {
	record
	mu    sync.Mutex
	start time.Time
}

func (r *recorder) now() float64 { return time.Since(r.start).Seconds() }

func note[T any](r *recorder, list *[]T, entry T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, entry)
}

func noted[T any](r *recorder, list *[]T) []T {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(*list)
}

func (r *record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(r), file.Close())
}

func loadRecord(path string) (r record, err error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	return r, err
}

func sum(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:])
}

func sumOf(body io.Reader) (string, error) {
	data, err := io.ReadAll(body)
	if err != nil {
		return "", err
	}
	return sum(data), nil
}

func text(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
