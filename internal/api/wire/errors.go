// Package wire is the HTTP plumbing that every daemon and client shares: bodies with size limits,
// errors that keep their cause across the network, role checks, rate limits and serving.
package wire

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"syscall"

	"velmora.example/roadside.git/internal/api/trust"
)

// maxErrorBytes has room for a Proof.
const maxErrorBytes = 64 << 10

// Error is a failed request. It travels as JSON with the status, whatever the API's usual encoding.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
	// Overloaded says that the server is sound and has too much to do, so that asking again at once does harm.
	Overloaded bool `json:"overloaded,omitempty"`
	// Proof goes with the refusal of a revoked credential: the signed part of the list of what is withheld that ends it.
	Proof []byte `json:"proof,omitempty"`
}

// Revoked gives the refusal of a credential, with a proof as ProofIn gives it.
func Revoked(message string, proof [][]byte) *Error {
	return &Error{Status: http.StatusForbidden, Message: message, Proof: slices.Concat(proof...)}
}

// ProofIn gives the Proof of a refusal, as a list of no parts or one.
func ProofIn(err error) [][]byte {
	if failure, ok := errors.AsType[*Error](err); ok && len(failure.Proof) > 0 {
		return [][]byte{failure.Proof}
	}
	return nil
}

// ErrOverloaded is the answer to work that is shed.
var ErrOverloaded error = &Error{Status: http.StatusServiceUnavailable, Message: "this node is overloaded", Overloaded: true}

// Overloaded reports whether err comes from work that was shed, here or on a server.
func Overloaded(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.Overloaded
}

// Errorf makes an Error with an HTTP status.
func Errorf(status int, format string, args ...any) error {
	return &Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// Error implements error.
func (e *Error) Error() string { return e.Message }

// Is lets package trust, which knows no statuses, tell a refusal from a failure.
func (e *Error) Is(target error) bool {
	return target == trust.ErrRefused && e.Status == http.StatusForbidden
}

// Status gives the HTTP status of the Error in err's chain, or 0 if there is none, as when the
// server was never reached.
func Status(err error) int {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Status
	}
	return 0
}

// CredentialRefused reports whether a server has answered that it doesn't accept the caller's credential.
func CredentialRefused(err error) bool {
	status := Status(err)
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// DiskFull reports whether err comes from a full disk, here or on a server.
func DiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || Status(err) == http.StatusInsufficientStorage
}

// Handler is an http.Handler that may fail. It must not return an error once it has begun its answer.
type Handler func(http.ResponseWriter, *http.Request) error

// ServeHTTP implements http.Handler.
func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := h(w, r); err != nil {
		WriteError(w, r, err)
	}
}

// WriteError answers with err. One without a status is a 507 for a full disk, a 503 for a
// timeout, and otherwise a 500, which is logged.
func WriteError(w http.ResponseWriter, r *http.Request, err error) {
	status := Status(err)
	switch {
	case status != 0:
	case DiskFull(err):
		status = http.StatusInsufficientStorage
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		status = http.StatusServiceUnavailable
	default:
		status = http.StatusInternalServerError
		slog.Error("request failed", "method", r.Method, "path", r.URL.Path, "error", err)
	}
	_, shown := trust.Peer(r.TLS)
	if status == http.StatusUnauthorized && (shown || r.ProtoMajor == 1) {
		w.Header().Set("Connection", "close") // A renewed credential needs a new handshake, and a pool would go on without.
	}
	SetType(w, TypeJSON)
	w.WriteHeader(status)
	answer := Error{Message: err.Error(), Overloaded: Overloaded(err)}
	if proof := ProofIn(err); proof != nil && len(proof[0]) < maxErrorBytes/2 { // A caller can fetch a larger one.
		answer.Proof = proof[0]
	}
	_ = json.NewEncoder(w).Encode(answer) // The client may be gone.
}

// Check returns nil for a 2xx answer. Otherwise it closes the body and returns the *Error in it.
func Check(resp *http.Response) error {
	if resp.StatusCode/100 == 2 {
		return nil
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes)) // The status is enough without it.
	failure := &Error{Status: resp.StatusCode}
	if json.Unmarshal(body, failure) != nil || failure.Message == "" {
		failure.Message = strings.TrimSpace(resp.Status + " " + string(body))
	}
	return failure
}
