package flow

import "math"

// Bids are the worths at which an access point reports how open its links are.
var Bids = [Levels]float32{0.03, 0.12, 0.3, 0.55, 0.8}

// Levels is the number of Bids.
const Levels = 5

// Load is how busy an access point has lately been.
type Load struct {
	// Crowd is the mean number of viewing tablets in range over the last half minute, moving or not.
	Crowd float32
	// Radio and Backhaul are the shares of each link that viewers used.
	Radio, Backhaul float32
	// Price is the mean worth of what the backhaul carried for viewers, with idle time as 0.
	Price float32
	// RadioTaken and BackhaulTaken are the shares of each link that went to each of Bids or more.
	RadioTaken, BackhaulTaken [Levels]float32
	// Strain is the chance that cellular lets a player stall here.
	Strain float32
	// The rates are as measured, in bytes a second. BackhaulRate is 0 for a backhaul that is cut off.
	// RadioRate is what the radio carries while it is busy, and LinkRate what one tablet gets over a
	// whole contact. CellularRate is what tablets have lately had here, or 0 if none has said.
	BackhaulRate, RadioRate, LinkRate, CellularRate float32
	// CellularSpread is how far those tablets differed, as the mean distance between natural logarithms.
	CellularSpread float32
}

// State says what the origin knows of an access point.
type State uint8

// The states in a bulletin.
const (
	Unreported State = iota
	Lit
	Dark
)

// An Entry is an access point's state and load in a few bytes. The zero Entry is Unreported, and any
// bytes are safe to read as one. Tablets of other releases read these, so a byte keeps its place and
// meaning, and new ones go at the end.
type Entry [entryBytes]byte

const (
	takenAt    = 11
	entryBytes = takenAt + 2*Levels
	mostCrowd  = 256
)

// NewEntry packs the load of an access point that is Lit.
func NewEntry(l Load) Entry {
	e := Entry{
		byte(Lit), pack(root(l.Crowd), root(mostCrowd)), pack(l.Radio, 1), pack(l.Backhaul, 1), pack(root(l.Price), 1), pack(l.Strain, 1),
		packRate(l.BackhaulRate), packRate(l.RadioRate), packRate(l.LinkRate), packRate(l.CellularRate), pack(l.CellularSpread, 1),
	}
	for k := range Levels {
		e[takenAt+k] = pack(l.RadioTaken[k], 1)
		e[takenAt+Levels+k] = pack(l.BackhaulTaken[k], 1)
	}
	return e
}

// State says what the origin knows of the access point.
func (e Entry) State() State { return State(e[0]) }

// Load unpacks the load, which is zero unless the state is Lit.
func (e Entry) Load() Load {
	if e.State() != Lit {
		return Load{}
	}
	crowd, price := unpack(e[1], root(mostCrowd)), unpack(e[4], 1)
	l := Load{
		Crowd: crowd * crowd, Radio: unpack(e[2], 1), Backhaul: unpack(e[3], 1), Price: price * price, Strain: unpack(e[5], 1),
		BackhaulRate: rates[e[6]], RadioRate: rates[e[7]], LinkRate: rates[e[8]], CellularRate: rates[e[9]], CellularSpread: unpack(e[10], 1),
	}
	for k := range Levels {
		l.RadioTaken[k] = unpack(e[takenAt+k], 1)
		l.BackhaulTaken[k] = unpack(e[takenAt+Levels+k], 1)
	}
	return l
}

// A Bulletin has an Entry for every access point, and so shows every jam and dark area. An empty
// one knows nothing, and any bytes are safe to read as one.
type Bulletin []byte

// NewBulletin returns a bulletin with nothing reported.
func NewBulletin(aps int) Bulletin { return make(Bulletin, aps*entryBytes) }

// ReadBulletin takes the bytes of a bulletin whose entries have another size, as another release's may.
func ReadBulletin(entries []byte, size int) Bulletin {
	if size < 1 {
		return nil
	}
	b := NewBulletin(len(entries) / size)
	for ap := range len(entries) / size {
		copy(b[ap*entryBytes:][:entryBytes], entries[ap*size:][:size])
	}
	return b
}

// Set records an access point's load.
func (b Bulletin) Set(ap int32, l Load) {
	e := NewEntry(l)
	copy(b[int(ap)*entryBytes:], e[:])
}

// SetDark records that an access point does not answer.
func (b Bulletin) SetDark(ap int32) { b[int(ap)*entryBytes] = byte(Dark) }

// Entry gives an access point's entry.
func (b Bulletin) Entry(ap int32) Entry {
	at := int(ap) * entryBytes
	if ap < 0 || at+entryBytes > len(b) {
		return Entry{}
	}
	return Entry(b[at : at+entryBytes])
}

func packRate(rate float32) byte { return pack(float32(math.Log2(float64(rate)+1)), 32) }

var rates = func() (r [256]float32) {
	for i := range r {
		r[i] = float32(math.Exp2(float64(unpack(byte(i), 32))) - 1)
	}
	return r
}()

func root(v float32) float32 { return float32(math.Sqrt(float64(v))) }

func pack(v, most float32) byte { return byte(min(max(v/most, 0), 1)*255 + 0.5) }

func unpack(v byte, most float32) float32 { return float32(v) * (most / 255) }
