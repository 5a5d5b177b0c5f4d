package apapi

import (
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// Paths by which access points find out whether they can be dialled, and reach those that can't. See package callback.
const (
	// PathPeerDialMe answers the POST of a DialMe with whether the caller could be dialled.
	PathPeerDialMe = "/v1/peer/dial-me"
	// PathPeerCalls answers GET with the caller's Calls, without end. It takes the POST of a Ring.
	PathPeerCalls = "/v1/peer/calls"
)

// LinePulse is the longest silence at PathPeerCalls. A zero Call fills it, and keeps a NAT's mapping alive.
const LinePulse = 5 * time.Second

// DialMe is the caller's own entry in the directory. A neighbour whose directory differs dials nothing, and answers 409.
type DialMe struct {
	AP      int32
	Address string
}

// A CallToken tells a caller which of its calls a connection is for.
type CallToken [16]byte

// A Call asks an access point to dial the one with the index From, at its address in the directory.
type Call struct {
	From  int32
	Token CallToken
}

// A Ring is a Call for the access point of a name.
type Ring struct {
	Name string
	Call Call
}

// WriteCall sends one at once.
func WriteCall(w http.ResponseWriter, call Call) error {
	if err := binary.Write(w, binary.BigEndian, call); err != nil {
		return err
	}
	return http.NewResponseController(w).Flush()
}

// ReadCall takes the next from what Attend gave.
func ReadCall(line io.Reader) (call Call, err error) {
	err = binary.Read(line, binary.BigEndian, &call)
	return call, err
}

// Attend opens a line to a go-between.
func (p Peers) Attend(ctx context.Context, address string) (io.ReadCloser, error) {
	return p.open(ctx, address, PathPeerCalls)
}

// Ring has a go-between pass a call on.
func (p Peers) Ring(ctx context.Context, address string, ring Ring) error {
	return p.post(ctx, address, PathPeerCalls, ring, &struct{}{})
}

// DialMe asks a neighbour whether it can dial the caller.
func (p Peers) DialMe(ctx context.Context, address string, me DialMe) (dialled bool, err error) {
	err = p.post(ctx, address, PathPeerDialMe, me, &dialled)
	return dialled, err
}

func (p Peers) post(ctx context.Context, address, path string, in, out any) error {
	body, err := wire.CBOR.Marshal(in)
	if err != nil {
		return err
	}
	resp, err := p.do(ctx, http.MethodPost, address, path, body) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.CBOR.Decode(resp, MaxRequestBytes, out)
}
