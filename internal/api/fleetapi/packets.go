package fleetapi

import (
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// PathEcho answers an access point's POST of up to MaxEchoBytes of CBOR bytes with the same. That takes full packets each way.
	PathEcho = "/v1/agent/echo"
	// MaxEchoBytes is several full packets.
	MaxEchoBytes = 8 << 10
)

// Echo serves PathEcho.
func Echo() http.Handler {
	return wire.Endpoint(wire.CBOR, MaxEchoBytes, func(_ *http.Request, sent []byte) ([]byte, error) { return sent, nil })
}

// PacketLimit is the size of packet, in bytes, to which an access point keeps since its backhaul drops larger ones
// without a word. It is 0 on a sound one.
type PacketLimit int32

// NoPacketSizeHelps is the limit of a backhaul that carries short messages only, in packets of any size.
const NoPacketSizeHelps PacketLimit = -1

// Fault describes the backhaul, and is empty for a sound one.
func (l PacketLimit) Fault() string {
	switch {
	case l == NoPacketSizeHelps:
		return "the backhaul carries short messages but drops large packets, so no chunk comes: check its MTU"
	case l > 0:
		return fmt.Sprintf("the backhaul silently drops large packets, so the access point keeps to %d bytes: check its MTU", l)
	}
	return ""
}
