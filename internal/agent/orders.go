package agent

import (
	"context"
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// table downloads a track table and checks its digest.
func (a *Agent) table(ctx context.Context, digest placement.Digest) (*placement.Table, error) {
	var encoded []byte
	if err := a.config.Origin.Call(ctx, wire.CBOR, http.MethodGet, fleetapi.PathTables+title.Hash(digest).String(), nil, &encoded); err != nil {
		return nil, fmt.Errorf("track table %s: %w", digest, err)
	}
	if title.Sum(encoded) != title.Hash(digest) {
		return nil, fmt.Errorf("track table %s: %w", digest, title.ErrWrongBytes)
	}
	return placement.DecodeTable(encoded)
}

// passOrders runs beside the stream, so that heartbeats go on while a table crosses a thin
// backhaul. An order that fails is dropped: the origin sends it again until the report shows it.
func (a *Agent) passOrders(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case order := <-a.orders:
			if err := a.pass(ctx, order); err != nil && ctx.Err() == nil {
				a.config.Log.Warn("order not taken", "error", err)
			}
		}
	}
}

func (a *Agent) pass(ctx context.Context, order *holder.Order) error {
	if !order.Record.Number.IsZero() {
		if err := fleetapi.VerifyRecord(a.config.Bundle, &order.Record); err != nil {
			return err
		}
	}
	var tables []*placement.Table
	for _, digest := range a.config.Station.Lacks(order) {
		table, err := a.table(ctx, digest)
		if err != nil {
			return err
		}
		tables = append(tables, table)
	}
	return a.config.Station.Order(order, tables...)
}
