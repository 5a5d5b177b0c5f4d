package originapi

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// PathLost answers an operator's GET with hashes, as JSON.
const PathLost = "/v1/lost"

// Lost lists the chunks and manifests that a node has found no good copy of, as of its last attempt to heal.
func (c *Client) Lost(ctx context.Context) (hashes []title.Hash, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodGet, PathLost, nil, &hashes)
	return hashes, err
}
