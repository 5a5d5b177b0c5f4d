package wire

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/base/strictjson"
)

// Content types.
const (
	TypeCBOR  = "application/cbor"
	TypeJSON  = "application/json"
	TypeBytes = "application/octet-stream"
)

// Codec encodes bodies.
type Codec struct {
	Type      string
	Marshal   func(any) ([]byte, error)
	Unmarshal func([]byte, any) error
	// MarshalTo appends to a buffer. Only CBOR has it.
	MarshalTo func(any, *bytes.Buffer) error
	// unmarshalRequest may be stricter than Unmarshal, since an answer can come from a newer program.
	unmarshalRequest func([]byte, any) error
}

// The two encodings: CBOR between daemons, and JSON for operators.
var (
	CBOR = newCBOR()
	JSON = Codec{Type: TypeJSON, Marshal: json.Marshal, Unmarshal: json.Unmarshal, unmarshalRequest: strictjson.Unmarshal}
)

// newCBOR encodes deterministically, so that equal values have equal digests. The size limit of
// a body bounds its arrays and maps, so the library's own lower limits are lifted.
func newCBOR() Codec {
	enc, encErr := cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.UserBufferEncMode()
	dec, decErr := cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
	if err := errors.Join(encErr, decErr); err != nil {
		panic(err) // The options are constants.
	}
	return Codec{Type: TypeCBOR, Marshal: enc.Marshal, MarshalTo: enc.MarshalToBuffer, Unmarshal: dec.Unmarshal, unmarshalRequest: dec.Unmarshal}
}

// Read decodes a request's body of at most limit bytes into v. Its errors are a 400, or those of Unread.
func (c Codec) Read(r *http.Request, limit int64, v any) error {
	body, err := ReadAll(r.Body, r.ContentLength, limit)
	if err != nil {
		return Unread(err)
	}
	err = c.unmarshalRequest(body, v)
	if err != nil {
		return Errorf(http.StatusBadRequest, "the request is not the expected %s: %v", c.Type, err)
	}
	return nil
}

// Unread gives the answer to a request whose body could not be read. Unless that is too large, the fault is the link's or the
// server's. So it is a 503, since no caller repeats what is called malformed.
func Unread(err error) error {
	switch {
	case errors.Is(err, ErrTooLarge):
		return Errorf(http.StatusRequestEntityTooLarge, "request: %v", err)
	case Overloaded(err):
		return err
	}
	return Errorf(http.StatusServiceUnavailable, "the request did not arrive whole: %v", err)
}

// Write answers 200 with v.
func (c Codec) Write(w http.ResponseWriter, v any) error {
	body, err := c.Marshal(v)
	if err == nil {
		c.WriteEncoded(w, body)
	}
	return err
}

// WriteEncoded answers 200 with a body that is encoded already.
func (c Codec) WriteEncoded(w http.ResponseWriter, body []byte) {
	SetType(w, c.Type)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // The client may be gone, and the answer has begun.
}

// Decode reads an answer of at most limit bytes into v, and closes it. A nil v discards it. An
// answer that is not a 2xx gives its *Error.
func (c Codec) Decode(resp *http.Response, limit int64, v any) error {
	if err := Check(resp); err != nil {
		return err
	}
	defer resp.Body.Close()
	body, err := ReadAll(resp.Body, resp.ContentLength, limit)
	if err != nil || v == nil {
		return err
	}
	return c.Unmarshal(body, v)
}

// ErrTooLarge means that a body is over its limit.
var ErrTooLarge = errors.New("the body is too large")

// trustedLength is how much memory a declared length alone can claim.
const trustedLength = 4 << 20

// ReadAll reads a body of at most limit bytes. Length is the declared length, or -1.
func ReadAll(body io.Reader, length, limit int64) ([]byte, error) {
	if length <= limit {
		buf := bytes.NewBuffer(make([]byte, 0, min(max(length, 0), trustedLength)+bytes.MinRead))
		if n, err := buf.ReadFrom(io.LimitReader(body, limit+1)); err != nil || n <= limit {
			return buf.Bytes(), err
		}
	}
	return nil, fmt.Errorf("%w: the limit is %d bytes", ErrTooLarge, limit)
}

// Endpoint makes a Handler of a function from a decoded request to an answer.
func Endpoint[In, Out any](c Codec, limit int64, answer func(*http.Request, In) (Out, error)) Handler {
	return Query(c, func(r *http.Request) (out Out, err error) {
		var in In
		if err := c.Read(r, limit, &in); err != nil {
			return out, err
		}
		return answer(r, in)
	})
}

// Query makes a Handler of a function that answers a request without a body.
func Query[Out any](c Codec, answer func(*http.Request) (Out, error)) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		out, err := answer(r)
		if err != nil {
			return err
		}
		return c.Write(w, out)
	}
}

// CodecOf gives CBOR for its content type, and otherwise JSON.
func CodecOf(contentType string) Codec {
	if contentType == TypeCBOR {
		return CBOR
	}
	return JSON
}

// SetType gives an answer its content type, and tells browsers not to guess another.
func SetType(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
}
