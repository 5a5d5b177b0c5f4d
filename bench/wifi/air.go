package main

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mdlayher/genetlink"
	"github.com/mdlayher/netlink"
)

// From the kernel's mac80211_hwsim.h.
const (
	cmdRegister, cmdFrame, cmdStatus                         = 1, 2, 3
	attrReceiver, attrSender, attrFrame, attrFlags, attrRate = 1, 2, 3, 4, 5
	attrSignal, attrTries, attrCookie, attrFrequency         = 6, 7, 8, 19
	flagAcked                                                = 4
)

// The rates of 802.11a, each with the signal at which half of its frames arrive. The simulated radios' rate control
// learns nothing from aggregated frames, so the vehicle's is kept from using a later standard.
var rates = []struct{ mbps, dBm float64 }{{6, -87}, {9, -86}, {12, -84}, {18, -82}, {24, -79}, {36, -75}, {48, -71}, {54, -70}}

const (
	// fadingDB is the signal's standard deviation, from one try to the next.
	fadingDB   = 2.5
	outOfRange = -120
	// fullFrame is more bytes than a verdict, a ping or an acknowledgement has.
	fullFrame = 1000
)

var native = binary.NativeEndian

// A frame has the attributes with which a radio has handed it over.
type frame map[uint16][]byte

func (f frame) receiver() string  { return string(f[attrFrame][4:10]) }
func (f frame) sender() string    { return string(f[attrFrame][10:16]) }
func (f frame) isToGroup() bool   { return f[attrFrame][4]&1 != 0 }
func (f frame) isData() bool      { return f[attrFrame][0]&0x0c == 8 }
func (f frame) isEncrypted() bool { return f[attrFrame][1]&0x40 != 0 }

type radio struct {
	urgent, data chan frame
	// Both are as in its last frame.
	address   string
	frequency uint32
}

// An arrival is a full frame that has reached the vehicle.
type arrival struct {
	at   time.Time
	site int
}

// air carries frames between the sites' radios and the vehicle's, with signal, loss, retries and airtime.
// The kernel's own rate control, beacon watch and scanning act on what it reports.
type air struct {
	conn   *genetlink.Conn
	family uint16

	mu       sync.Mutex
	radios   [sites + 1]radio
	dBm      [sites]float64
	freeAt   map[uint32]time.Time // by frequency
	arrivals []arrival
}

func openAir() *air {
	conn, err := genetlink.Dial(nil)
	must(err)
	must(conn.SetReadBuffer(32 << 20))
	family, err := conn.GetFamily("MAC80211_HWSIM")
	must(err)
	a := &air{conn: conn, family: family.ID, freeAt: map[uint32]time.Time{}}
	a.set(outOfRange, outOfRange, outOfRange, outOfRange)
	for id := range a.radios {
		// The kernel forgets a frame once 200 later ones wait.
		a.radios[id] = radio{urgent: make(chan frame, 64), data: make(chan frame, 190)}
		go a.transmit(id)
	}
	a.send(cmdRegister, nil)
	go a.listen()
	return a
}

// set gives the signal between the vehicle and each site.
func (a *air) set(dBm ...float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	copy(a.dBm[:], dBm)
}

func (a *air) arrivedSince(since time.Time) []arrival {
	a.mu.Lock()
	defer a.mu.Unlock()
	first, _ := slices.BinarySearchFunc(a.arrivals, since, func(x arrival, t time.Time) int { return x.at.Compare(t) })
	return slices.Clone(a.arrivals[first:])
}

func (a *air) send(command uint8, f frame) {
	encoder := netlink.NewAttributeEncoder()
	for kind, value := range f {
		encoder.Bytes(kind, value)
	}
	data, err := encoder.Encode()
	must(err)
	_, err = a.conn.Send(genetlink.Message{Header: genetlink.Header{Command: command, Version: 1}, Data: data}, a.family, netlink.Request)
	must(err)
}

func (a *air) listen() {
	for {
		messages, _, _ := a.conn.Receive() // An error answers a frame for a radio that is on another channel.
		for _, m := range messages {
			attributes, err := netlink.UnmarshalAttributes(m.Data)
			must(err)
			f := frame{}
			for _, attribute := range attributes {
				f[attribute.Type] = attribute.Data
			}
			if len(f[attrFrame]) < 16 {
				continue
			}
			r := &a.radios[f[attrSender][4]]
			queue := r.urgent
			if f.isData() && f.isEncrypted() {
				queue = r.data
			}
			select {
			case queue <- f:
			default:
			}
		}
	}
}

func (a *air) transmit(id int) {
	for r := &a.radios[id]; ; {
		var f frame
		select {
		case f = <-r.urgent:
		default:
			select {
			case f = <-r.urgent:
			case f = <-r.data:
			}
		}
		copies, status, due := a.carry(id, f)
		if wait := time.Until(due); wait > 500*time.Microsecond {
			time.Sleep(wait)
		}
		for _, c := range copies {
			a.send(cmdFrame, c)
		}
		a.send(cmdStatus, status)
	}
}

// carry tries a frame at each rate that its sender has listed. It gives what the others receive, what the sender learns, and when.
func (a *air) carry(from int, f frame) (copies []frame, status frame, due time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	frequency := native.Uint32(f[attrFrequency])
	a.radios[from].frequency, a.radios[from].address = frequency, f.sender()
	overhead := 100.0 // µs
	if f.isData() {
		overhead = 15 // They share theirs, as if aggregated.
	}
	var airtime time.Duration
	tries, isDone := f[attrTries], false // Each pair is a rate's index and a count.
	for pair := range slices.Chunk(tries, 2) {
		if isDone || int8(pair[0]) < 0 {
			pair[0], pair[1] = 255, 0
			continue
		}
		rate := rates[min(int(pair[0]), len(rates)-1)]
		for try := byte(1); try <= max(pair[1], 1) && !isDone; try++ {
			airtime += time.Duration(1000 * (overhead + float64(8*len(f[attrFrame]))/rate.mbps))
			copies = a.try(from, f, rate.dBm)
			if isDone = f.isToGroup() || copies != nil; isDone {
				pair[1] = try
			}
		}
	}
	// A millisecond of credit makes up for sleeps that end late.
	due = slices.MaxFunc([]time.Time{a.freeAt[frequency], time.Now().Add(-time.Millisecond)}, time.Time.Compare).Add(airtime)
	a.freeAt[frequency] = due
	status = frame{attrSender: f[attrSender], attrCookie: f[attrCookie], attrTries: tries, attrFlags: f[attrFlags], attrSignal: number(-100)}
	if copies != nil && !f.isToGroup() {
		status[attrFlags], status[attrSignal] = number(int(native.Uint32(f[attrFlags])|flagAcked)), copies[0][attrSignal]
		if from != vehicleRadio && f.isData() && len(f[attrFrame]) > fullFrame {
			a.arrivals = append(a.arrivals, arrival{time.Now(), from})
		}
	}
	return copies, status, due
}

// try sends a frame once, at a rate that needs some signal. Sites don't hear each other.
func (a *air) try(from int, f frame, needed float64) (copies []frame) {
	for to := range a.radios {
		r := &a.radios[to]
		isMeant := f.isToGroup() || r.address == f.receiver() && r.frequency == a.radios[from].frequency
		if (from == vehicleRadio) == (to == vehicleRadio) || !isMeant {
			continue
		}
		if dBm := a.dBm[min(from, to)] + fadingDB*rand.NormFloat64(); dBm >= needed {
			copies = append(copies, frame{
				attrReceiver: {0x42, 0, 0, 0, byte(to), 0}, attrFrame: f[attrFrame], attrRate: number(0), attrSignal: number(int(dBm)), attrFrequency: f[attrFrequency],
			})
		}
	}
	return copies
}

func number(n int) []byte { return native.AppendUint32(nil, uint32(n)) }
