package link

import (
	"encoding/binary"
	"errors"
)

// A lane carries TLS's records and our own. Both begin with a header: the kind, two bytes that depend on it, and two of
// the length of what follows. TLS's kinds are all below ours.
const (
	// kindPiece has the next bytes of the stream, wherever TLS's records begin. It names the lane on which the stream goes on.
	kindPiece = 0xc0 + iota
	// kindInvite, from the end that accepted, has the token and names the number of lanes that it would like.
	kindInvite
	// kindJoin begins a lane. It has the token, and names the lane.
	kindJoin
	// kindJoined names a lane on which the end that dialled may now send.
	kindJoined
	// kindInviteAside has the token, and asks for the aside.
	kindInviteAside
	// kindCredit, from the end that dialled, has eight bytes of an offset in the stream, and eight for hearOfLoss. See ReadAhead.
	kindCredit

	headerBytes = 5
	// kindHandshake is TLS's first record.
	kindHandshake = 22
)

var errProtocol = errors.New("the other end broke the protocol of lanes")

// A token lets a lane find its connection. It guards nothing else: whoever can read it on the way could as well reset
// the connection, and TLS covers all that lanes carry.
type token [16]byte

type header [headerBytes]byte

func (h *header) kind() uint8  { return h[0] }
func (h *header) names() uint8 { return h[1] }
func (h *header) length() int  { return int(binary.BigEndian.Uint16(h[3:])) }
func (h *header) isOurs() bool { return h.kind() >= kindPiece }

func appendRecord(to []byte, kind, names uint8, body []byte) []byte {
	to = binary.BigEndian.AppendUint16(append(to, kind, names, 0), uint16(len(body)))
	return append(to, body...)
}
