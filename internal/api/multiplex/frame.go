// Package multiplex carries many HTTP requests over one connection, for a fraction of HTTP/2's processor time
// and memory. Handlers write straight to the connection, an idle one holds no buffer, and a usual answer is never
// acknowledged. docs/protocol.md has the frames, and journal/router.md the figures.
package multiplex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// Protocol is the name by which a TLS handshake agrees on it.
const Protocol = "roadside/1"

// A kind of frame.
type kind uint8

const (
	// kindRequest begins a call, and kindHead its answer.
	kindRequest kind = iota + 1
	kindHead
	// kindData is a part of either's body. kindMore lets the client send one further part, or the server moreBytes.
	kindData
	kindMore
	// kindEnd ends an answer. kindReset abandons a call, from either side.
	kindEnd
	kindReset
	// kindPing belongs to no call. A server that is working sends one back.
	kindPing
)

const (
	// A frame begins with its kind, three bytes of its payload's length, and four of its call's number.
	prefixBytes = 8
	// mostPayload bounds every frame but an answer's data, and so what a stranger can make a server hold.
	mostPayload = 16 << 10
	// A request's body comes in its first frame if it has at most inlineBytes. A longer one comes in parts,
	// of which partsAhead may be unread.
	inlineBytes, partsAhead = 8 << 10, 4
	// mostCalls leaves room beside a tablet's 12 chunks for its hellos, stagings and blobs.
	mostCalls = 32
	// A header has at most mostNames, each with mostValues. Decoded, each takes many times its bytes in a frame.
	mostNames, mostValues = 64, 16
	// A server sends mostUnread of an answer unasked, which holds a usual chunk.
	mostUnread, moreBytes = 4 << 20, 1 << 20
)

var (
	errProtocol = errors.New("the other end broke the protocol")
	errReset    = errors.New("the other end abandoned the request")
)

// heads decodes what the other end sends, within those limits.
var heads, _ = cbor.DecOptions{MaxMapPairs: mostNames, MaxArrayElements: mostValues}.DecMode() // The options are valid.

type requestHead struct {
	_              struct{} `cbor:",toarray"`
	Method, Target string
	Header         http.Header
	// Length is the whole body's, and Body is that if it is short.
	Length int64
	Body   []byte
}

type answerHead struct {
	_      struct{} `cbor:",toarray"`
	Status int
	Header http.Header
}

// A prefix says what follows it.
type prefix struct {
	kind   kind
	length int
	call   uint32
}

// A frameReader reads a connection's frames. It has no buffer, since TLS has one.
type frameReader struct {
	io.Reader
	scratch [prefixBytes]byte
}

func (r *frameReader) prefix() (prefix, error) {
	_, err := io.ReadFull(r.Reader, r.scratch[:])
	first := binary.BigEndian.Uint32(r.scratch[:])
	return prefix{kind: kind(first >> 24), length: int(first & 0xffffff), call: binary.BigEndian.Uint32(r.scratch[4:])}, err
}

func (r *frameReader) payload(p prefix) ([]byte, error) {
	if p.length > mostPayload {
		return nil, fmt.Errorf("%w: a frame of %d bytes", errProtocol, p.length)
	}
	payload := make([]byte, p.length)
	_, err := io.ReadFull(r, payload)
	return payload, err
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// frames are waiting to go in one write. The zero value has none, and holds no memory.
type frames struct{ buffer *bytes.Buffer }

func (f *frames) add(k kind, call uint32, payload []byte) {
	if f.buffer == nil {
		f.buffer, _ = buffers.Get().(*bytes.Buffer)
	}
	var p [prefixBytes]byte
	binary.BigEndian.PutUint32(p[:], uint32(k)<<24|uint32(len(payload)))
	binary.BigEndian.PutUint32(p[4:], call)
	f.buffer.Write(p[:])
	f.buffer.Write(payload)
}

func (f *frames) addValue(k kind, call uint32, value any) error {
	payload, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	if len(payload) > mostPayload {
		return fmt.Errorf("a header of %d bytes is over the limit of %d", len(payload), mostPayload)
	}
	f.add(k, call, payload)
	return nil
}

func (f *frames) size() int {
	if f.buffer == nil {
		return 0
	}
	return f.buffer.Len()
}

func (f *frames) drop() {
	if f.buffer != nil {
		f.buffer.Reset()
		buffers.Put(f.buffer)
		f.buffer = nil
	}
}

// send writes them all, or closes the connection. A TLS connection keeps its writes apart by itself.
func (f *frames) send(conn net.Conn) error {
	if f.buffer == nil {
		return nil
	}
	defer f.drop()
	_, err := conn.Write(f.buffer.Bytes())
	if err != nil {
		hangUp(conn)
	}
	return err
}

func sendFrame(conn net.Conn, k kind, call uint32, payload []byte) error {
	var f frames
	f.add(k, call, payload)
	return f.send(conn)
}

// hangUp closes what lies under TLS, whose own goodbye would wait for an end that may have gone.
func hangUp(conn net.Conn) {
	secure, isSecure := conn.(interface{ NetConn() net.Conn })
	if isSecure {
		conn = secure.NetConn()
	}
	_ = conn.Close() // It may be closed already.
}
