package fleet

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// forecastsWait keeps a list of titles within a client's wait, if their blob is out of reach.
	forecastsWait = time.Second
	// forecastsAgain is the time for which it is then not asked for.
	forecastsAgain = 5 * time.Second
)

// forecasts is the origin.ForecastSource of any node, leader or not.
type forecasts struct {
	node *node

	mu     pause.Lock
	digest title.Hash
	// read is nil if the blob is lost. With a failure, it is of an earlier one.
	read    *origin.Forecasts
	failure error
	tried   time.Time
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
	read, err := f.in(ctx, r.settings.Forecasts)
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "this node can't read the operators' forecasts for now: %v", err)
	}
	return read, nil
}

// Recent implements origin.ForecastSource.
func (f *forecasts) Recent(ctx context.Context) *origin.Forecasts {
	read, _ := f.in(ctx, f.node.mirror.records().settings.Forecasts) // The last that were read order a list well enough.
	return read
}

// in gives those in a blob, or with an error, the last that were read. Only a blob that is lost has none, as for the planner.
func (f *forecasts) in(ctx context.Context, digest title.Hash) (*origin.Forecasts, error) {
	if digest == (title.Hash{}) {
		return nil, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	isRead := f.read != nil && f.failure == nil
	if digest == f.digest && (isRead || time.Since(f.tried) < forecastsAgain) {
		return f.read, f.failure
	}
	f.digest, f.tried = digest, time.Now()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forecastsWait)
	defer cancel()
	var stored salted[map[string]float64]
	packed, err := f.node.host.GetBlob(ctx, digest)
	if err == nil {
		err = fleetapi.Unpack(packed, &stored)
	}
	switch {
	case err == nil:
		f.read, f.failure = &origin.Forecasts{BySpelling: bySpelling(stored.Value)}, nil
	case blob.Lost(err) && !f.node.host.Salvaged(): // Until then, the leader may find later ones.
		f.read, f.failure = nil, nil
	default:
		f.failure = err
		f.node.host.Log.Warn("can't read the operators' forecasts", "error", err)
	}
	return f.read, f.failure
}
