package apapi

import (
	"context"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Withheld gives the parts that follow a version of the list. The caller must check their signatures.
func (c *Client) Withheld(ctx context.Context, has withheld.Version) (parts originapi.Parts, err error) {
	err = c.post(ctx, originapi.PathWithheld, has, &parts, originapi.MaxListBytes)
	return parts, err
}

// Return gives the access point some parts that it or the origin lacks.
func (c *Client) Return(ctx context.Context, r originapi.Return) error {
	return c.post(ctx, originapi.PathReturn, r, &struct{}{}, MaxRequestBytes)
}
