package fleet

import (
	"context"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/origin"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

const (
	// forecastsWait keeps a list of titles within a client's wait, if their blob is out of reach.
	forecastsWait = time.Second
	// forecastsAgain is the time for which lists then do without.
	forecastsAgain = 5 * time.Second
)

// forecasts is the origin.ForecastSource of any node, leader or not.
type forecasts struct {
	node *node

	mu     sync.Mutex
	digest title.Hash
	// read is nil if there is no blob, or it could not be read when it was tried.
	read  *origin.Forecasts
	tried time.Time
}

// Current implements origin.ForecastSource.
func (f *forecasts) Current(ctx context.Context) (*origin.Forecasts, error) {
	reading, cancel := context.WithTimeout(ctx, etcdWait)
	defer cancel()
	found, err := f.node.host.Etcd.Get(reading, keySettings)
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "%v: %v", errUnread, err)
	}
	r, err := noRecords().with(found.Header.Revision, found.Kvs)
	if err != nil {
		return nil, err
	}
	return f.in(ctx, r.settings.Forecasts), nil
}

// Recent implements origin.ForecastSource.
func (f *forecasts) Recent(ctx context.Context) *origin.Forecasts {
	return f.in(ctx, f.node.mirror.records().settings.Forecasts)
}

func (f *forecasts) in(ctx context.Context, digest title.Hash) *origin.Forecasts {
	if digest == (title.Hash{}) {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if digest == f.digest && (f.read != nil || time.Since(f.tried) < forecastsAgain) {
		return f.read
	}
	f.digest, f.read, f.tried = digest, nil, time.Now()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forecastsWait)
	defer cancel()
	var stored salted[map[string]float64]
	packed, err := f.node.host.GetBlob(ctx, digest)
	if err == nil {
		err = fleetapi.Unpack(packed, &stored)
	}
	if err != nil {
		f.node.host.Log.Warn("lists of titles have the publishers' forecasts for now", "error", err)
		return nil
	}
	f.read = &origin.Forecasts{BySpelling: bySpelling(stored.Value)}
	return f.read
}
