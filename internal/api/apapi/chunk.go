package apapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

const (
	headerAsk     = "Roadside-Ask"
	headerAnswer  = "Roadside-Answer"
	headerRefusal = "Roadside-Refusal" // a trailer if the request had been admitted

	// ChunkPattern follows PathChunks or PathPeerChunks in a route.
	ChunkPattern = "{track}/{index}"
)

// plainRequest is what a request without an Ask means, so that curl works.
var plainRequest = bidding.Request{Within: 10, Stay: 10, Worth: 1}

// Answer comes with an admitted chunk.
type Answer struct {
	Standing
	// Placed is false for bytes that the access point pulled for viewers.
	Placed bool
}

// Refusal is an access point's no, to a new request or to one that it had admitted.
type Refusal struct{ Verdict bidding.Verdict }

// Error implements error.
func (r Refusal) Error() string { return "the access point refused: " + r.Verdict.String() }

// Refused gives the verdict of the Refusal in err's chain, if there is one.
func Refused(err error) (bidding.Verdict, bool) {
	r, ok := errors.AsType[Refusal](err)
	return r.Verdict, ok
}

// IsChunk reports whether a request's answer is chunk bytes.
func IsChunk(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, PathChunks) || IsPeerChunk(r)
}

// IsPeerChunk reports whether a request's answer is chunk bytes for a peer.
func IsPeerChunk(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, PathPeerChunks) || strings.HasPrefix(r.URL.Path, PathPeerRelay)
}

func chunkPath(prefix string, id chunk.ID) string {
	return prefix + strconv.FormatUint(uint64(id.Track), 10) + "/" + strconv.Itoa(int(id.Index))
}

// ReadID gives the chunk that a request's path names.
func ReadID(r *http.Request) (chunk.ID, error) {
	track, trackErr := strconv.ParseUint(r.PathValue("track"), 10, 64)
	index, indexErr := strconv.ParseUint(r.PathValue("index"), 10, 31)
	if trackErr != nil || indexErr != nil {
		return chunk.ID{}, wire.Errorf(http.StatusBadRequest, "a chunk's path ends in its track and its index, both decimal numbers")
	}
	return chunk.ID{Track: chunk.TrackID(track), Index: int32(index)}, nil
}

// ChunkRequest is a request for a chunk as the access point reads it.
type ChunkRequest struct {
	Ask
	ranged bool
	last   int64 // -1 for the chunk's last byte
}

// ReadChunkRequest parses a request. The chunk and the offset are those of its path and range.
func ReadChunkRequest(r *http.Request) (c ChunkRequest, err error) {
	if text := r.Header.Get(headerAsk); text == "" {
		c.Request = plainRequest
	} else if err := decodeHeader(text, &c.Ask); err != nil {
		return c, wire.Errorf(http.StatusBadRequest, "%s: %v", headerAsk, err)
	}
	c.Request.From, c.last = 0, -1
	if text := r.Header.Get("Range"); text != "" {
		if c.Request.From, c.last, c.ranged = parseRange(text); !c.ranged {
			return c, wire.Errorf(http.StatusRequestedRangeNotSatisfiable, "the range must be bytes=FIRST- or bytes=FIRST-LAST")
		}
	}
	c.Request.Chunk, err = ReadID(r)
	return c, err
}

func parseRange(text string) (first, last int64, ok bool) {
	text, unit := strings.CutPrefix(text, "bytes=")
	from, to, dash := strings.Cut(text, "-")
	f, err := strconv.ParseUint(from, 10, 62)
	if !unit || !dash || err != nil || to == "" {
		return int64(f), -1, unit && dash && err == nil
	}
	l, err := strconv.ParseUint(to, 10, 62)
	return int64(f), int64(l), err == nil && l >= f
}

// End gives the offset just past the last byte asked for.
func (c *ChunkRequest) End(size int64) int64 {
	if c.last < 0 {
		return size
	}
	return min(c.last+1, size)
}

// Admit begins the answer to a request for a chunk of the given size.
func (c *ChunkRequest) Admit(w http.ResponseWriter, a Answer, size int64) {
	h, status := w.Header(), http.StatusOK
	h.Set(headerAnswer, encodeHeader(a))
	h.Set("Trailer", headerRefusal)
	h.Set("Content-Type", wire.TypeBytes)
	h.Set("Content-Length", strconv.FormatInt(c.End(size)-c.Request.From, 10))
	if c.ranged {
		h.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", c.Request.From, c.End(size)-1, size))
		status = http.StatusPartialContent
	}
	w.WriteHeader(status)
}

var refusalStatus = map[bidding.Verdict]int{
	bidding.NotHeld:   http.StatusNotFound,
	bidding.OverQuota: http.StatusTooManyRequests,
	bidding.Malformed: http.StatusRequestedRangeNotSatisfiable,
}

// Refuse answers a request with a reason, and no body.
func Refuse(w http.ResponseWriter, v bidding.Verdict) {
	status, ok := refusalStatus[v]
	if !ok {
		status = http.StatusServiceUnavailable
	}
	w.Header().Set(headerRefusal, v.String())
	w.WriteHeader(status)
}

// Withdraw gives the reason why an admitted answer ends short of its length.
func Withdraw(w http.ResponseWriter, v bidding.Verdict) {
	w.Header().Set(headerRefusal, v.String())
}

// refusalIn gives the Refusal in a header or trailer, or nil. An unknown reason counts as Malformed.
func refusalIn(h http.Header) error {
	reason := h.Get(headerRefusal)
	if reason == "" {
		return nil
	}
	for v := bidding.NotHeld; v.String() != bidding.Verdict(255).String(); v++ {
		if v.String() == reason {
			return Refusal{v}
		}
	}
	return Refusal{bidding.Malformed}
}

// checkChunk makes sure that a response holds the bytes from an offset to the chunk's end.
func checkChunk(resp *http.Response, from int64) error {
	if err := refusalIn(resp.Header); err != nil {
		_ = resp.Body.Close()
		return err
	}
	if err := wire.Check(resp); err != nil {
		return err
	}
	status, span := http.StatusOK, ""
	if size := from + resp.ContentLength; from > 0 {
		status, span = http.StatusPartialContent, fmt.Sprintf("bytes %d-%d/%d", from, size-1, size)
	}
	if got := resp.Header.Get("Content-Range"); resp.StatusCode != status || got != span || resp.ContentLength <= 0 {
		_ = resp.Body.Close()
		return fmt.Errorf("asked for a chunk from byte %d, and got status %d with range %q and length %d", from, resp.StatusCode, got, resp.ContentLength)
	}
	return nil
}

func encodeHeader(v any) string {
	b, _ := wire.CBOR.Marshal(v) // Our own structs always encode.
	return base64.RawURLEncoding.EncodeToString(b)
}

func decodeHeader(text string, v any) error {
	b, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return err
	}
	return wire.CBOR.Unmarshal(b, v)
}
