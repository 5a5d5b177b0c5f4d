package agent

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/relay"
	"velmora.example/roadside.git/internal/wire"
)

// Holders fetches the access point's map of holders for the active placement, whose table it has.
func (a *Agent) Holders(ctx context.Context, table relay.Table) (*relay.Map, error) {
	resp, err := a.config.Origin.Do(ctx, originapi.Request{Method: http.MethodGet, Path: fleetapi.PathHolders + table.Digest().String()})
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	encoded, err := wire.ReadAll(resp.Body, resp.ContentLength, relay.MaxMapBytes)
	if err != nil {
		return nil, err
	}
	return relay.Decode(table, encoded)
}
