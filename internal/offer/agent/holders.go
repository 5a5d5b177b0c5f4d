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

// A HolderMap is an encoded map of holders, for whereabouts.Decode, and the lineup that the origin gave with it.
type HolderMap struct {
	Encoded []byte
	lineup  string
}

// Holders fetches the access point's map for the active placement, whose table it has. If the last one
// is for another table and still has the right lineup, it moves that to the new table instead.
func (a *Agent) Holders(ctx context.Context, table placement.Digest, last HolderMap) (HolderMap, error) {
	request := originapi.Request{Method: http.MethodGet, Path: fleetapi.PathHolders + table.String()}
	if last.lineup != "" && whereabouts.TableOf(last.Encoded) != table {
		request.Header = http.Header{fleetapi.HeaderLineup: {last.lineup}}
	}
	resp, err := a.config.Origin.Do(ctx, request)
	if err != nil {
		return HolderMap{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNoContent {
		whereabouts.MoveTo(table, last.Encoded)
		return last, nil
	}
	encoded, err := wire.ReadAll(resp.Body, resp.ContentLength, whereabouts.MaxMapBytes)
	return HolderMap{encoded, resp.Header.Get(fleetapi.HeaderLineup)}, err
}
