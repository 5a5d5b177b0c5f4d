// Package licence passes a player's request for a DRM licence to the operator's server. A request has no address of its
// own, so whoever sends one can't choose where it goes.
package licence

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// Path is where an access point takes a Request.
	Path = "/v1/licence"
	// MaxBodyBytes is many times what Widevine or PlayReady sends either way.
	MaxBodyBytes = 64 << 10
	// MaxBytes has room for the headers too.
	MaxBytes = 2 * MaxBodyBytes
	// Wait lets a tablet try the roadside and then cellular within the 8 s for which ExoPlayer waits.
	Wait = 3500 * time.Millisecond
	// MostWait is how long the roadside's answer is still of use, beside cellular.
	MostWait = 7 * time.Second
)

// Headers are the only ones that are passed on. Vendors' servers take a viewer's entitlement in them.
var Headers = []string{
	"Content-Type", "Authorization", "Soapaction", "Customdata", "Http-Header-Customdata", "Pallycon-Customdata-V2", "X-Axdrm-Message",
	"X-Dt-Auth-Token", "X-Dt-Custom-Data", "Dt-Custom-Data",
}

// Request is what a player has sent.
type Request struct {
	Header http.Header `cbor:"1,keyasint"`
	Body   []byte      `cbor:"2,keyasint"`
}

var anyBytes, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode() // Only invalid options fail.

// UnmarshalCBOR takes a header's value as the bytes that it is in HTTP. Browsers send Latin-1.
func (r *Request) UnmarshalCBOR(encoded []byte) error {
	type fields Request
	return anyBytes.Unmarshal(encoded, (*fields)(r))
}

// Answer is the server's, be it a licence or a refusal.
type Answer struct {
	Status int    `cbor:"1,keyasint"`
	Body   []byte `cbor:"2,keyasint"`
}

// Check refuses an answer that is neither. A player would follow a redirection.
func (a Answer) Check() error {
	kind := a.Status / 100
	if kind != 2 && kind != 4 && kind != 5 {
		return fmt.Errorf("the licence server's answer has the status %d: name the address that gives licences itself", a.Status)
	}
	return nil
}

// Read takes a player's request.
func Read(r *http.Request) (Request, error) {
	body, err := wire.ReadAll(r.Body, r.ContentLength, MaxBodyBytes)
	if errors.Is(err, wire.ErrTooLarge) {
		err = wire.Errorf(http.StatusRequestEntityTooLarge, "a request for a licence has at most %d bytes", MaxBodyBytes)
	} else if err != nil {
		err = wire.Unread(err)
	}
	return Request{passed(r.Header), body}, err
}

func passed(all http.Header) http.Header {
	some := http.Header{}
	for _, name := range Headers {
		if all.Get(name) != "" {
			some.Set(name, all.Get(name))
		}
	}
	return some
}

// Server is the one that the operator has named.
type Server struct {
	address string
	client  http.Client
	hangsUp bool
}

// NewServer gives nil for no address. Dial may be nil.
func NewServer(address string, dial wire.DialFunc) (*Server, error) {
	if address == "" {
		return nil, nil
	}
	u, err := url.Parse(address)
	if err != nil || u.Hostname() == "" || u.Scheme != "https" && u.Scheme != "http" {
		return nil, errors.New("a licence server's address is a whole URL, such as https://drm.example/widevine")
	}
	return &Server{address: address, client: http.Client{
		Transport:     &http.Transport{DialContext: withinWait(dial), TLSHandshakeTimeout: Wait, IdleConnTimeout: 30 * time.Second, MaxResponseHeaderBytes: MaxBodyBytes},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// NewCellularServer is NewServer for a link whose idle connections die without a word. It keeps none, since a
// request that is sent again on a new one may be charged twice.
func NewCellularServer(address string, dial wire.DialFunc) (*Server, error) {
	s, err := NewServer(address, dial)
	if s != nil {
		s.hangsUp = true
	}
	return s, err
}

// withinWait bounds a dial, which net/http lets outlive its request.
func withinWait(dial wire.DialFunc) wire.DialFunc {
	if dial == nil {
		dial = wire.Dialer(new(net.Dialer))
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, Wait)
		defer cancel()
		return dial(ctx, network, address)
	}
}

// Ask sends a request once. Its error leaves out the server's URL, which may hold a secret.
func (s *Server) Ask(ctx context.Context, request Request) (Answer, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, s.address, bytes.NewReader(request.Body))
	if err != nil {
		return Answer{}, err
	}
	r.Header, r.Close = passed(request.Header), s.hangsUp
	resp, err := s.client.Do(r)
	if err != nil {
		return Answer{}, fmt.Errorf("the licence server can't be reached: %w", errors.Unwrap(err))
	}
	defer resp.Body.Close()
	answer := Answer{Status: resp.StatusCode}
	answer.Body, err = wire.ReadAll(resp.Body, resp.ContentLength, MaxBodyBytes)
	if err != nil {
		return Answer{}, errors.New("the licence server's answer is cut short, or too large")
	}
	return answer, answer.Check()
}
