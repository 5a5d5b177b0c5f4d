package apapi

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// headerKeyStep is on each answer of an access point whose keys have been rotated. A handshake says the
// same, but a tablet that stands still makes no other.
const headerKeyStep = "Key-Step"

// TellKeyStep has every answer say how far an access point's keys are.
func TellKeyStep(keys *trust.Bundle, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		step := keys.Step()
		if step > 0 {
			w.Header().Set(headerKeyStep, strconv.Itoa(int(step)))
		}
		next.ServeHTTP(w, r)
	})
}

func (c *Client) hearKeyStep(answer http.Header) {
	step, err := strconv.ParseUint(answer.Get(headerKeyStep), 10, 16)
	if err == nil {
		c.config.Trust.Hear(trust.Step(step))
	}
}

// KeySource reaches the origin's keys through an access point. Each call has a connection of its own,
// since a tablet that is behind may be able to make no other.
type KeySource Config

// Steps implements trust.Source.
func (s KeySource) Steps(ctx context.Context, take func([]trust.Signed) error) error {
	s.Trust, s.Revoked = trust.Unchecked{}, nil
	client, err := Dial(ctx, Config(s))
	if err != nil {
		return err
	}
	defer client.Close()
	body, err := client.read(ctx, http.MethodGet, originapi.PathKeys, nil, originapi.MaxStepsBytes)
	if err != nil {
		return err
	}
	var steps []trust.Signed
	err = wire.CBOR.Unmarshal(body, &steps)
	if err != nil {
		return err
	}
	return take(steps)
}

// Renew implements trust.Source.
func (s KeySource) Renew(ctx context.Context, certificate []byte, take func([]byte) error) error {
	client, err := Dial(ctx, Config(s))
	if err != nil {
		return err
	}
	defer client.Close()
	if client.Shunned() {
		return errors.New("the access point is revoked")
	}
	var renewed []byte
	err = client.post(ctx, originapi.PathRenew, certificate, &renewed, originapi.MaxCertificateBytes)
	if err != nil {
		return err
	}
	return take(renewed)
}
