// Package flow describes traffic: where vehicles go next (Model) and how loaded each access point
// is now (Bulletin). The origin builds both, and guides tablets by them.
package flow

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// None stands for an access point that is not known.
const None int32 = -1

const modelFormat = 1

// unseenTrips are added to those that were counted, since a way that few took is no certainty.
const unseenTrips = 0.5

// A Turn is one way to pass an access point: arriving from one, and going on to another.
type Turn struct {
	_        struct{} `cbor:",toarray"`
	From, To int32
	Count    uint32
	// Stay is the mean time in range, and Hop the mean time until To is entered, in seconds.
	Stay, Hop float32
}

// Model holds the turns that vehicles took at each access point. It keeps counts and means only,
// so no single trip can be read back from it. A nil Model knows nothing.
type Model struct {
	Format int
	// Turns[First[ap]:First[ap+1]] are the turns at ap, in order of From.
	First []int32
	Turns []Turn
	// Runs has the turns after the longer runs that end at each access point, in order of Run. It is
	// empty in a model that was stored without them.
	Runs [][]RunTurn `cbor:",omitempty"`
	// Stay and Hop are the means over the whole city.
	Stay, Hop float32
	// Audience is empty in a model that was stored without one.
	Audience Audience `cbor:",omitempty"`
}

// What a tablet assumes of a contact where nothing was measured.
const (
	UsualStay = 15
	UsualHop  = 20
)

// APs gives the number of access points that the model covers.
func (m *Model) APs() int32 {
	if m == nil {
		return 0
	}
	return int32(len(m.First) - 1)
}

// TurnsAt gives all the turns at an access point. The caller must not change them.
func (m *Model) TurnsAt(ap int32) []Turn {
	if ap < 0 || ap >= m.APs() {
		return nil
	}
	return m.Turns[m.First[ap]:m.First[ap+1]]
}

// turns gives the turns at ap that came from the given access point or, without any, all at ap.
func (m *Model) turns(from, ap int32) []Turn {
	all := m.TurnsAt(ap)
	lo := 0
	for lo < len(all) && all[lo].From != from {
		lo++
	}
	hi := lo
	for hi < len(all) && all[hi].From == from {
		hi++
	}
	if lo == hi {
		return all
	}
	return all[lo:hi]
}

// Draw picks the way on from ap as often as vehicles took it. dice is uniform in [0, 1).
// To is None where nothing is known.
func (m *Model) Draw(from, ap int32, dice float64) Turn {
	turns, total := m.turns(from, ap), uint32(0)
	for _, t := range turns {
		total += t.Count
	}
	left := uint32(dice * float64(total))
	for _, t := range turns {
		if left < t.Count {
			return t
		}
		left -= t.Count
	}
	return m.usual(from, None)
}

// Likeliest gives the way on from ap that most vehicles took, and the chance that the next one does.
func (m *Model) Likeliest(from, ap int32) (best Turn, chance float64) {
	best, total := m.usual(from, None), unseenTrips
	for _, t := range m.turns(from, ap) {
		if total += float64(t.Count); t.Count > best.Count {
			best = t
		}
	}
	return best, float64(best.Count) / total
}

// Pass gives the times for passing ap between the two others. Where that turn was never seen, or
// to is None, it gives the mean of the turns that were.
func (m *Model) Pass(from, ap, to int32) Turn {
	mean := Turn{From: from, To: to}
	for _, t := range m.turns(from, ap) {
		if t.To == to {
			return t
		}
		mean.Count += t.Count
		mean.Stay += t.Stay * float32(t.Count)
		mean.Hop += t.Hop * float32(t.Count)
	}
	if mean.Count == 0 {
		return m.usual(from, to)
	}
	mean.Stay /= float32(mean.Count)
	mean.Hop /= float32(mean.Count)
	return mean
}

func (m *Model) usual(from, to int32) Turn {
	if m == nil || m.Hop <= 0 {
		return Turn{From: from, To: to, Stay: UsualStay, Hop: UsualHop}
	}
	return Turn{From: from, To: to, Stay: m.Stay, Hop: m.Hop}
}

// Encode gives the model's stored form.
func (m *Model) Encode() ([]byte, error) { return cbor.Marshal(m) }

// DecodeModel reads what Encode wrote.
func DecodeModel(data []byte) (*Model, error) {
	mode, err := cbor.DecOptions{MaxArrayElements: 1 << 24}.DecMode()
	if err != nil {
		return nil, err
	}
	var m Model
	if err := mode.Unmarshal(data, &m); err != nil {
		return nil, fmt.Errorf("flow model: %w", err)
	}
	if m.Format != modelFormat {
		return nil, fmt.Errorf("flow model has format %d, and this program reads format %d", m.Format, modelFormat)
	}
	if len(m.First) == 0 || m.First[0] != 0 || !slices.IsSorted(m.First) || int(m.First[len(m.First)-1]) != len(m.Turns) {
		return nil, errors.New("flow model: its index does not match its turns")
	}
	for _, t := range m.Turns {
		if t.To < 0 || t.To >= m.APs() || !(t.Stay >= 0 && t.Hop >= t.Stay && t.Hop <= LongestHop) {
			return nil, fmt.Errorf("flow model: impossible turn %+v", t)
		}
	}
	if err := m.checkRuns(); err != nil {
		return nil, err
	}
	return &m, nil
}
