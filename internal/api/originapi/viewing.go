package originapi

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/viewing"
)

// ClaimViewing sends viewing time to the leader, through any node.
func (c *Client) ClaimViewing(ctx context.Context, claim *viewing.Claim) (receipt viewing.Receipt, err error) {
	err = c.Call(ctx, wire.CBOR, http.MethodPost, viewing.Path, claim, &receipt)
	return receipt, err
}
