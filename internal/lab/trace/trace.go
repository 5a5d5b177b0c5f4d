// Package trace is what the processes of a drill write down while it runs. Each writes files of its
// own, with the wall clock's times, and the run is scored from all of them afterwards. So a drill is
// scored in the same way on one machine and on many.
package trace

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/sim/score"
)

// Extension ends the name of a trace file.
const Extension = ".trace"

const header = "roadside trace 1\n"

// Time is a moment in microseconds since 1970.
type Time int64

// At converts a time.
func At(t time.Time) Time { return Time(t.UnixMicro()) }

// Since gives the seconds from zero to t.
func (t Time) Since(zero Time) float64 { return float64(t-zero) / 1e6 }

// Entry is one record of a trace. One field is set.
type Entry struct {
	Run      *Run
	Title    *Title
	Transfer *Transfer
	Offering *Offering
	Arrival  *Arrival
	Shown    *Shown
	Usage    *Usage
	Rider    *Rider
	Machine  *Machine
	Stall    *Stall
	// Seek is the time from a jump to the chunk there.
	Seek *Wait
	// Find is the time from a Wi-Fi's association until its tablet knew the access point.
	Find *Wait
	// Fault names a random fault that was injected.
	Fault string
}

// Run is written once, when the run has ended.
type Run struct {
	// Zero is the scenario's time 0.
	Zero, End Time
	// Renditions are those that were published.
	Renditions Renditions
	// Scenario is a digest of what the entries' indexes stand for, and Files has a pattern for the name of each
	// record that the run's processes wrote. Earlier releases wrote neither.
	Scenario string
	Files    []string
}

// Renditions is a run of a ladder's rungs: all of them, or one. Elsewhere in a trace, a Rung counts from First.
type Renditions struct{ First, Count int }

// Title says which of the scenario's titles a track is a version of.
type Title struct {
	Track chunk.TrackID
	Title int32
	Rung  int
}

// Transfer is a score.Row as a process knows it.
type Transfer struct {
	Kind           score.Kind
	AP, View, From int32
	Chunk          chunk.ID
	First, Last    Time
	Bytes          int64
	// Rung is known only to a tablet. An access point gives the track.
	Rung int
}

// Offering lists all the placed copies that an access point offers, from now until its next one.
type Offering struct {
	At     Time
	AP     int32
	Chunks []chunk.ID
}

// Arrival says that a view's player was given the next chunk that it needed.
type Arrival struct {
	View int32
	Rung int
	// Seconds counts from time 0.
	Seconds float64
	// Wrong is set if the bytes differed from what was published.
	Wrong bool
}

// Shown is what a real browser showed of a view. Rungs has each chunk's, by its index.
type Shown struct {
	View int32
	score.Viewing
	Rungs map[int32]int
}

// Usage is what one process took of its machine in the scored window.
type Usage struct {
	Role      string
	Cores     float64
	PeakBytes uint64
}

// Machine is how well one part of a drill kept time while the vehicles drove, and until repair and rollout ended.
type Machine struct {
	Index int
	// StealS is the processor time that its host took, summed over its processors.
	StealS float64
	// APs and Vehicles are those that it runs. Only an unscaled drill on several machines lists them.
	APs, Vehicles []int32
	Lag
}

// Lag says whether a machine kept up with its emulated links.
type Lag struct {
	// Packets crossed them, and LatePackets of those were delivered late.
	Packets, LatePackets int64
	// TrunkPackets were sent to it by other machines. TrunkLate of them came late, and TrunkLost never.
	TrunkPackets, TrunkLate, TrunkLost int64
}

// Stall is a time for which a machine was starved: the drill's timer was late, or the host took one of its processors.
type Stall struct {
	Machine  int
	From, To Time
}

// Rider says which vehicle carries a history's tablet. It is written for tablets that are not told when they leave range.
type Rider struct {
	Tablet  uint64
	Vehicle int32
}

// Wait is how long something took.
type Wait struct{ Seconds float64 }

// Writer writes one trace file. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex
	file    *os.File
	buffer  *bufio.Writer
	encoder *gob.Encoder
	err     error
}

// Create starts a new trace file in dir, with a name that begins with prefix.
func Create(dir, prefix string) (*Writer, error) {
	file, err := os.CreateTemp(dir, prefix+"-*"+Extension)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, buffer: bufio.NewWriter(file)}
	w.encoder = gob.NewEncoder(w.buffer)
	_, err = file.WriteString(header)
	return w, err
}

// Add buffers an entry. Close reports any error.
func (w *Writer) Add(e Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.markLoss(w.encoder.Encode(e))
	}
}

// Flush hands the entries so far to the operating system, where they outlast a kill.
func (w *Writer) Flush() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.markLoss(w.buffer.Flush())
	}
}

// lostHeader is all that is left of a trace that has lost entries.
const lostHeader = "roadside trace"

// markLoss keeps an error, if there is one, and cuts the file down to lostHeader. That needs no room
// on a full disk, and tells readers even if the process is killed before Close.
func (w *Writer) markLoss(err error) {
	if err != nil {
		w.err = errors.Join(err, w.file.Truncate(int64(len(lostHeader))))
	}
}

// Close ends the file, and gives the first error that writing it met.
func (w *Writer) Close() error {
	w.Flush()
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// Read calls each for the entries of a trace file. A last entry that a kill cut short is left out.
func Read(path string, each func(*Entry)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	in := bufio.NewReader(file)
	first, _ := in.ReadSlice('\n') // If it fails, the line is not the header.
	if string(first) == lostHeader {
		return fmt.Errorf("%s has lost records, as on a full disk, and can't be judged", path)
	}
	if len(first) > 0 && string(first) != header {
		return fmt.Errorf("%s is not a trace that this version of roadside can read", path)
	}
	for decoder := gob.NewDecoder(in); ; {
		var e Entry
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		each(&e)
	}
}
