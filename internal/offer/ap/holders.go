package ap

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/offer/agent"
)

const (
	// The placement is looked at each mapPoll. A fleet's requests for a new map are spread over mapSpread, and
	// one that failed is made again after a pause that doubles up to mapRetry.
	mapPoll, mapSpread, mapRetry = 250 * time.Millisecond, 5 * time.Second, time.Minute
	// directoryPoll bounds what a fleet with changing addresses costs: at worst 28 bytes a site, each time.
	directoryPoll = 5 * time.Minute

	// These files let an access point that restarts without the origin find its neighbours. They are only forecasts:
	// a neighbour shows its credential, and its bytes are verified.
	mapFile, directoryFile = "holders", "directory"
)

// followDirectory learns of neighbours that are new or have moved, though no new placement comes.
func (d *Daemon) followDirectory(ctx context.Context) {
	for pause.For(ctx, directoryPoll/2+rand.N(directoryPoll)) {
		d.withAgent(func(a *agent.Agent) {
			if a.Connected() {
				_ = d.takeDirectory(ctx, a) // The old addresses serve until the next time.
			}
		})
	}
}

func (d *Daemon) takeDirectory(ctx context.Context, a *agent.Agent) error {
	err := a.FetchDirectory(ctx)
	if err != nil {
		return err
	}
	encoded, err := wire.CBOR.Marshal(a.Directory())
	if err == nil {
		d.saveForRestart(directoryFile, encoded)
	}
	return err
}

// followMap keeps the map of holders up with the placement, and the neighbours' addresses at hand.
func (d *Daemon) followMap(ctx context.Context) {
	var held struct {
		number placement.Number
		table  placement.Digest
		at     time.Time
	}
	for d.agent.Load() == nil && pause.For(ctx, mapPoll/10) {
	}
	d.withAgent(func(a *agent.Agent) {
		err := d.recallMap(a)
		if err != nil {
			d.log.Debug("no map of holders was kept", "error", err)
		}
	})
	for wait := mapPoll; pause.For(ctx, wait); {
		d.mu.Lock()
		number, table := d.holder.Record().Number, d.holder.Table()
		d.mu.Unlock()
		due := table != (placement.Digest{}) && number != held.number && whereabouts.Outdated(table == held.table, time.Since(held.at).Seconds())
		if !due || !d.connected() {
			wait = mapPoll
			continue
		}
		if !held.at.IsZero() { // The old one serves meanwhile.
			pause.For(ctx, rand.N(mapSpread))
		}
		err := d.takeMap(ctx, d.agent.Load(), table)
		if err != nil {
			d.log.Debug("no map of holders came", "error", err)
			wait = min(2*wait, mapRetry)
			continue
		}
		held.number, held.table = number, table
		held.at, wait = time.Now(), mapPoll
	}
}

func (d *Daemon) takeMap(ctx context.Context, a *agent.Agent, table placement.Digest) error {
	file, err := a.Table(table)
	if err != nil {
		return err
	}
	encoded, err := a.Holders(ctx, table)
	if err != nil {
		return err
	}
	err = d.takeDirectory(ctx, a)
	if err != nil {
		return err
	}
	err = d.useMap(file, encoded)
	if err == nil {
		d.saveForRestart(mapFile, encoded)
	}
	return err
}

// recallMap takes the map and the addresses of the last run.
func (d *Daemon) recallMap(a *agent.Agent) error {
	encoded, err := durable.ReadFile(filepath.Join(d.cfg.Dir, directoryFile), whereabouts.MaxMapBytes)
	if err != nil {
		return err
	}
	var pages [][]fleetapi.Peer
	err = wire.CBOR.Unmarshal(encoded, &pages)
	if err != nil {
		return err
	}
	a.RecallDirectory(pages)
	encoded, err = durable.ReadFile(filepath.Join(d.cfg.Dir, mapFile), whereabouts.MaxMapBytes)
	if err != nil {
		return err
	}
	file := a.KeptTable(whereabouts.TableOf(encoded))
	if file == nil {
		return whereabouts.ErrOtherTable
	}
	return d.useMap(file, encoded)
}

func (d *Daemon) useMap(table *placement.TableFile, encoded []byte) error {
	locator := placement.NewLocator(table)
	holders, err := whereabouts.Decode(locator, encoded)
	if err != nil {
		return err
	}
	before := d.tracks.locator.Swap(locator)
	if before != nil { // Pulls that were admitted must go on finding their holders.
		for _, track := range before.Loaded() {
			d.locate(track)
		}
	}
	d.update(func() {
		d.sources.Finder = holders
		d.followBackhaul()
	})
	return nil
}

// saveForRestart spares the disk a file that it has already.
func (d *Daemon) saveForRestart(name string, content []byte) {
	d.saving.Lock()
	defer d.saving.Unlock()
	path := filepath.Join(d.cfg.Dir, name)
	kept, _ := os.ReadFile(path)
	if bytes.Equal(kept, content) {
		return
	}
	err := durable.WriteFile(path, content, 0o600)
	if err != nil {
		d.log.Debug("a file for finding neighbours was not saved", "error", err)
	}
}

// locate reads a track's lanes from the disk, so that its holders can be named under the lock.
func (d *Daemon) locate(track chunk.TrackID) {
	locator := d.tracks.locator.Load()
	if locator == nil {
		return
	}
	err := locator.Load(track)
	if err != nil {
		d.log.Debug("a track is left to the origin", "track", track, "error", err)
	}
}
