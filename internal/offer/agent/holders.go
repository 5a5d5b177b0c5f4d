package agent

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
)

// Holders fetches the access point's map of holders for the active placement, whose table it has. It is for whereabouts.Decode.
func (a *Agent) Holders(ctx context.Context, table placement.Digest) ([]byte, error) {
	resp, err := a.config.Origin.Do(ctx, originapi.Request{Method: http.MethodGet, Path: fleetapi.PathHolders + table.String()})
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return wire.ReadAll(resp.Body, resp.ContentLength, whereabouts.MaxMapBytes)
}
