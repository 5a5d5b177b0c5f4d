package flow

import "math"

// Bids are the worths at which an access point reports how open its links are.
var Bids = [Levels]float32{0.03, 0.12, 0.3, 0.55, 0.8}

// Levels is the number of Bids.
const Levels = 5

// Load is how busy an access point has lately been.
type Load struct {
	// Crowd is the mean number of viewing tablets in range.
	Crowd float32
	// Radio and Backhaul are the shares of each link that viewers used.
	Radio, Backhaul float32
	// Price is the mean worth of what the backhaul carried for viewers, with idle time as 0.
	Price float32
	// RadioTaken and BackhaulTaken are the shares of each link that went to each of Bids or more.
	RadioTaken, BackhaulTaken [Levels]float32
	// Slowness is how long tablets here have lately taken over cellular, as a multiple of the least.
	Slowness float32
	// BackhaulRate is in bytes a second. It is 0 for a backhaul that is cut off.
	BackhaulRate float32
}

// State says what the origin knows of an access point.
type State uint8

// The states in a bulletin.
const (
	Unreported State = iota
	Lit
	Dark
)

// A Bulletin announces the load of every access point, and so every jam and dark area. It is its
// own wire form. An empty one knows nothing, and any bytes are safe to read as one.
type Bulletin []byte

const entryBytes = 7 + 2*Levels

// NewBulletin returns a bulletin with nothing reported.
func NewBulletin(aps int) Bulletin { return make(Bulletin, aps*entryBytes) }

// Set records an access point's load.
func (b Bulletin) Set(ap int32, l Load) {
	rate := float32(math.Log2(float64(l.BackhaulRate) + 1))
	copy(b[int(ap)*entryBytes:], []byte{
		byte(Lit), pack(root(l.Crowd), 16), pack(l.Radio, 1), pack(l.Backhaul, 1), pack(root(l.Price), 1), pack(l.Slowness, 8), pack(rate, 32),
	})
	taken := b[int(ap)*entryBytes+7:]
	for k := range Levels {
		taken[k], taken[Levels+k] = pack(l.RadioTaken[k], 1), pack(l.BackhaulTaken[k], 1)
	}
}

// SetDark records that an access point does not answer.
func (b Bulletin) SetDark(ap int32) { b[int(ap)*entryBytes] = byte(Dark) }

// At gives an access point's state and, if that is Lit, its load.
func (b Bulletin) At(ap int32) (State, Load) {
	at := int(ap) * entryBytes
	if ap < 0 || at+entryBytes > len(b) {
		return Unreported, Load{}
	}
	e := b[at : at+entryBytes]
	if State(e[0]) != Lit {
		return State(e[0]), Load{}
	}
	crowd, price := unpack(e[1], 16), unpack(e[4], 1)
	l := Load{
		Crowd: crowd * crowd, Radio: unpack(e[2], 1), Backhaul: unpack(e[3], 1), Price: price * price,
		Slowness: unpack(e[5], 8), BackhaulRate: rates[e[6]],
	}
	for k := range Levels {
		l.RadioTaken[k], l.BackhaulTaken[k] = unpack(e[7+k], 1), unpack(e[7+Levels+k], 1)
	}
	return Lit, l
}

var rates = func() (r [256]float32) {
	for i := range r {
		r[i] = float32(math.Exp2(float64(unpack(byte(i), 32))) - 1)
	}
	return r
}()

func root(v float32) float32 { return float32(math.Sqrt(float64(v))) }

func pack(v, most float32) byte { return byte(min(max(v/most, 0), 1)*255 + 0.5) }

func unpack(v byte, most float32) float32 { return float32(v) * (most / 255) }
