package apapi

import (
	"context"

	"velmora.example/roadside.git/internal/model/viewing"
)

// ClaimViewing sends viewing time through the access point to the origin.
func (c *Client) ClaimViewing(ctx context.Context, claim *viewing.Claim) (receipt viewing.Receipt, err error) {
	err = c.post(ctx, viewing.Path, claim, &receipt, MaxRequestBytes)
	return receipt, err
}
