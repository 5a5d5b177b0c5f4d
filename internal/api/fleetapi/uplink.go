package fleetapi

import (
	"errors"
	"io"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/neighbour"
)

const (
	// PathUplink answers an access point's POST of up to MaxBurstBytes with the Burst of them that it has timed.
	PathUplink = "/v1/agent/uplink"
	// MaxBurstBytes fill a usual uplink for three seconds, as a long path needs.
	MaxBurstBytes = 8 << 20
	// The part of a burst that is timed leaves out TCP's start, and the wait for a last packet that was lost.
	timedFrom, timedTo = 0.4, 0.9
	burstPiece         = 4 << 10
)

// A Burst is so many bytes that came in so many seconds.
type Burst struct{ Bytes, Seconds float64 }

// TimeBurst serves PathUplink.
func TimeBurst(w http.ResponseWriter, r *http.Request) error {
	body, piece := http.MaxBytesReader(w, r.Body, MaxBurstBytes), make([]byte, burstPiece)
	var came []time.Duration // each piece
	for began := time.Now(); ; came = append(came, time.Since(began)) {
		_, err := io.ReadFull(body, piece)
		if len(came) > 0 && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			break
		}
		if err != nil {
			return wire.Errorf(http.StatusBadRequest, "a burst has from %d to %d bytes: %v", burstPiece, MaxBurstBytes, err)
		}
	}
	first, last := int(timedFrom*float64(len(came))), int(timedTo*float64(len(came)))
	return wire.CBOR.Write(w, Burst{Bytes: float64((last - first) * burstPiece), Seconds: (came[last] - came[first]).Seconds()})
}

// A NeighbourFault is why a site is of less use to its neighbours than it could be.
type NeighbourFault string

// NeighbourFaults lists them, the worst first.
var NeighbourFaults = []NeighbourFault{Unreachable, ThinUplink, CallsBack}

// The faults.
const (
	Unreachable NeighbourFault = "unreachable"
	ThinUplink  NeighbourFault = "thin-uplink"
	CallsBack   NeighbourFault = "calls-back"
)

// NeighbourFaultOf gives a link's worst, or "" for none, in a fleet that needs uplinks of so many bytes a second.
func NeighbourFaultOf(link neighbour.Link, needed float64) NeighbourFault {
	switch {
	case link.Reach == neighbour.Alone:
		return Unreachable
	case !link.Gives(needed):
		return ThinUplink
	case link.Reach == neighbour.CallsBack:
		return CallsBack
	}
	return ""
}

// Meaning says what the fault costs, and why.
func (f NeighbourFault) Meaning() string {
	switch f {
	case Unreachable:
		return "no help to neighbours, since none can dial them or be reached from there (check NAT, the firewall and --advertise)"
	case ThinUplink:
		return "no help to neighbours while the origin is up, since the uplink is thin"
	case CallsBack:
		return "can't be dialled (check NAT, the firewall and --advertise), so help only the neighbours that can"
	}
	return string(f)
}
