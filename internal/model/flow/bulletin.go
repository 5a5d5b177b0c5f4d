package flow

import (
	"encoding/binary"
	"hash/crc32"
	"math"
)

// Prices are where each level of bids begins. A price of 1 is one chunk's whole picture for the bytes of one
// chunk of its title's largest rendition. A ladder of halves steps down at 2/3, 4/3 and 8/3.
var Prices = [Levels]float32{0, 0.06, 0.18, 0.38, 0.667, 0.95, 1.334, 1.9, 2.67, 5}

// Levels is the number of Prices. The last level has no ceiling.
const Levels = 10

// Level gives the level of a bid.
func Level(bid float64) (level int) {
	for level+1 < Levels && float32(bid) >= Prices[level+1] {
		level++
	}
	return level
}

// UsualCellularPrice holds until the origin has named one.
const UsualCellularPrice = 1

const (
	// FullAt is the Slowdown beyond which cellular is full: about three quarters of the rate.
	FullAt = 0.27
	// MostSlowdown bounds what one access point's word can do.
	MostSlowdown = 3.0
)

// Load is how busy an access point has lately been.
type Load struct {
	// Crowd is the mean number of viewing tablets in range over the last half minute, moving or not.
	Crowd float32
	// Stay is the seconds for which the last of them were in range, or 0 if that is not known.
	Stay float32 `cbor:",omitempty"`
	// Radio and Backhaul are the shares of each link that viewers used.
	Radio, Backhaul float32
	// Price is the mean worth of what the backhaul carried for viewers, with idle time as 0.
	Price float32
	// RadioTaken and BackhaulTaken are the shares of each link that a tablet doesn't get, by the level of its bid.
	RadioTaken, BackhaulTaken [Levels]float32
	// Strain is the chance that cellular lets a player stall here.
	Strain float32
	// The rates are as measured, in bytes a second. BackhaulRate is 0 for a backhaul that is cut off.
	// RadioRate is what the radio carries while it is busy, and LinkRate what one tablet gets over a
	// whole contact. CellularRate is what tablets have lately had here, or 0 if none has said.
	BackhaulRate, RadioRate, LinkRate, CellularRate float32
	// CellularSpread is how far those tablets differed, as the mean distance between natural logarithms.
	CellularSpread float32
	// LiveRate is the rate of the tablets that have a signal at all, and CellularSamples counts those that have lately told of it.
	// Slowdown is the natural logarithm of the best that it has been, over what it is now.
	LiveRate, Slowdown, CellularSamples float32 `cbor:",omitempty"`
	// Spent is the cellular bytes a second that tablets have lately told of, and Watched the bytes that
	// they played, counted in the largest rendition.
	Spent, Watched float32 `cbor:",omitempty"`
	// CellularPrice is what keeps the authority's budget, and Surcharge comes on top while the site's district
	// is full. The origin sets both, so they are 0 in an access point's own word.
	CellularPrice, Surcharge float32 `cbor:",omitempty"`
	// StockDepth keeps its name, which is its key on the wire. It says how much of the hot tracks the site has prefetched,
	// or soon will: each pick that one in so many visitors would take.
	StockDepth float32 `cbor:",omitempty"`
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
	priceAt    = 11 + 2*Levels
	stayAt     = priceAt + 2
	entryBytes = stayAt + 1
	mostStay   = 255
	mostCrowd  = 256
	mostPrice  = 16
)

// takenPlaces gives where an entry has each level of the radio and of the backhaul.
var takenPlaces = [Levels][2]int{{11, 16}, {12, 17}, {13, 18}, {14, 19}, {15, 20}, {21, 22}, {23, 24}, {25, 26}, {27, 28}, {29, 30}}

// NewEntry packs the load of an access point that is Lit.
func NewEntry(l Load) Entry {
	e := Entry{
		byte(Lit), pack(root(l.Crowd), root(mostCrowd)), pack(l.Radio, 1), pack(l.Backhaul, 1), pack(root(l.Price), 1), pack(l.Strain, 1),
		packRate(l.BackhaulRate), packRate(l.RadioRate), packRate(l.LinkRate), packRate(l.CellularRate), pack(l.CellularSpread, 1),
	}
	for k, at := range takenPlaces {
		e[at[0]] = packTaken(l.RadioTaken[k])
		e[at[1]] = packTaken(l.BackhaulTaken[k])
	}
	e[priceAt], e[priceAt+1] = packPrice(l.CellularPrice), packPrice(l.Surcharge)
	e[stayAt] = pack(l.Stay, mostStay)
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
	for k, at := range takenPlaces {
		l.RadioTaken[k] = unpackTaken(e[at[0]])
		l.BackhaulTaken[k] = unpackTaken(e[at[1]])
	}
	l.CellularPrice, l.Surcharge = unpackPrice(e[priceAt]), unpackPrice(e[priceAt+1])
	l.Stay = unpack(e[stayAt], mostStay)
	return l
}

// A Bulletin has an Entry for every access point, and so shows every jam and dark area. An empty
// one knows nothing, and any bytes are safe to read as one.
type Bulletin []byte

// RowBytes is what a bulletin has for each access point: its Entry, and then its StockDepth and District.
// Origin nodes of other releases read these too, so an Entry that grows must take those bytes in.
const RowBytes = districtAt + 2

const districtAt = entryBytes + 1

// A District is a tag for the sites that share one cellular capacity, or 0 if that is not known.
type District uint16

// DistrictNamed gives a district's tag. Two of a large city's may have the same.
func DistrictNamed(name string) District {
	return District(1 + crc32.ChecksumIEEE([]byte(name))%math.MaxUint16)
}

// NewBulletin returns a bulletin with nothing reported.
func NewBulletin(aps int) Bulletin { return make(Bulletin, aps*RowBytes) }

// ReadBulletin takes the bytes of a bulletin whose entries have another size, as another release's may.
func ReadBulletin(entries []byte, size int) Bulletin {
	if size < 1 {
		return nil
	}
	b := NewBulletin(len(entries) / size)
	for ap := range len(entries) / size {
		copy(b[ap*RowBytes:][:RowBytes], entries[ap*size:][:size])
	}
	return b
}

// Set records an access point's load.
func (b Bulletin) Set(ap int32, l Load) {
	e := NewEntry(l)
	copy(b[int(ap)*RowBytes:], e[:])
	b[int(ap)*RowBytes+entryBytes] = packRate(l.StockDepth)
}

// SetDistrict records an access point's district.
func (b Bulletin) SetDistrict(ap int32, d District) {
	binary.BigEndian.PutUint16(b.row(ap)[districtAt:], uint16(d))
}

// District gives an access point's.
func (b Bulletin) District(ap int32) District {
	row := b.row(ap)
	if row == nil {
		return 0
	}
	return District(binary.BigEndian.Uint16(row[districtAt:]))
}

// SetDark records that an access point does not answer.
func (b Bulletin) SetDark(ap int32) { b[int(ap)*RowBytes] = byte(Dark) }

// FillFrom takes the entries that this bulletin has no report for from an earlier one.
func (b Bulletin) FillFrom(earlier Bulletin) {
	for ap := range int32(len(b) / RowBytes) {
		if b.Entry(ap).State() == Unreported {
			copy(b.row(ap), earlier.row(ap))
		}
	}
}

// Entry gives an access point's entry.
func (b Bulletin) Entry(ap int32) (e Entry) {
	copy(e[:], b.row(ap))
	return e
}

// StockDepth gives that of an access point's load.
func (b Bulletin) StockDepth(ap int32) float32 {
	row := b.row(ap)
	if row == nil {
		return 0
	}
	return rates[row[entryBytes]]
}

// row gives nil for an access point that the bulletin lacks.
func (b Bulletin) row(ap int32) []byte {
	if ap < 0 || int(ap) >= len(b)/RowBytes {
		return nil
	}
	return b[int(ap)*RowBytes:][:RowBytes]
}

// packTaken keeps the root of what is left, since that is a hundredth in a jam.
func packTaken(taken float32) byte { return pack(1-root(max(1-taken, 0)), 1) }

func unpackTaken(b byte) float32 {
	left := 1 - unpack(b, 1)
	return 1 - left*left
}

func packPrice(price float32) byte { return pack(root(price), root(mostPrice)) }

func unpackPrice(b byte) float32 {
	r := unpack(b, root(mostPrice))
	return r * r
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
