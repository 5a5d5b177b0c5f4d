package ap

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/offer/agent"
)

const (
	// The placement is looked at each mapPoll. A fleet's requests for a new map are spread over mapSpread, and
	// one that failed is made again after a pause that doubles up to mapRetry.
	mapPoll, mapSpread, mapRetry = 250 * time.Millisecond, 5 * time.Second, time.Minute
	// mapTurn parts one access point's request from the next one's, so a small fleet is soon ready for an outage.
	mapTurn = 400 * time.Microsecond
	// directoryPoll bounds what a fleet with changing addresses costs: at worst 28 bytes a site, each time.
	directoryPoll = 5 * time.Minute

	// These files let an access point that restarts without the origin find its neighbours. They are only forecasts:
	// a neighbour shows its credential, and its bytes are verified.
	mapFile, directoryFile, linksFile = "holders", "directory", "links"
)

// holderMap keeps the map of holders, and their addresses.
type holderMap struct {
	*core
	upstream *upstream
	tracks   *tracks
	granter  *granter
	saving   sync.Mutex // held by saveForRestart
	// due is raised when the placement may have changed.
	due signal
	// last is the map in use, unless that is from before a restart. Only followMap uses it.
	last agent.HolderMap
}

// followDirectory learns of neighbours that are new or have moved, though no new placement comes.
func (m *holderMap) followDirectory(ctx context.Context) {
	for pause.For(ctx, directoryPoll/2+rand.N(directoryPoll)) {
		m.upstream.withAgent(func(a *agent.Agent) {
			if a.Connected() {
				_ = m.takeDirectory(ctx, a) // The old addresses serve until the next time.
			}
		})
	}
}

func (m *holderMap) takeDirectory(ctx context.Context, a *agent.Agent) error {
	err := a.FetchDirectory(ctx)
	if err != nil {
		return err
	}
	peers, links := a.Directory()
	for name, content := range map[string]any{directoryFile: peers, linksFile: links} {
		encoded, err := wire.CBOR.Marshal(content)
		if err != nil {
			return err
		}
		m.saveForRestart(name, encoded)
	}
	return nil
}

// followMap keeps the map of holders up with the placement, and the neighbours' addresses at hand.
func (m *holderMap) followMap(ctx context.Context) {
	var held struct {
		number placement.Number
		table  placement.Digest
		at     time.Time
	}
	for m.upstream.agent.Load() == nil && pause.For(ctx, mapPoll/10) {
	}
	m.upstream.withAgent(func(a *agent.Agent) {
		err := m.recallMap(a)
		if err != nil {
			m.log.Debug("no map of holders was kept", "error", err)
		}
	})
	for wait := mapPoll; pause.For(ctx, wait); {
		m.mu.Lock()
		number, table, self := m.holder.Record().Number, m.holder.Table(), m.holder.AP
		m.mu.Unlock()
		due := table != (placement.Digest{}) && number != held.number && whereabouts.Outdated(table == held.table, time.Since(held.at).Seconds())
		if !due {
			m.due.waitAtMost(ctx, mapSpread) // A map grows old by itself too.
		}
		if !due || !m.upstream.connected() {
			wait = mapPoll
			continue
		}
		if !held.at.IsZero() { // The old one serves meanwhile.
			pause.For(ctx, time.Duration(self)*mapTurn%mapSpread)
		}
		err := m.takeMap(ctx, m.upstream.agent.Load(), table)
		if err != nil {
			m.log.Debug("no map of holders came", "error", err)
			wait = min(2*wait, mapRetry)
			continue
		}
		held.number, held.table = number, table
		held.at, wait = time.Now(), mapPoll
	}
}

func (m *holderMap) takeMap(ctx context.Context, a *agent.Agent, table placement.Digest) error {
	file, err := a.Table(table)
	if err != nil {
		return err
	}
	fetched, err := a.Holders(ctx, table, m.last)
	if err != nil {
		return err
	}
	err = m.takeDirectory(ctx, a)
	if err != nil {
		return err
	}
	err = m.useMap(file, fetched.Encoded)
	if err == nil {
		m.last = fetched
		m.saveForRestart(mapFile, fetched.Encoded)
	}
	return err
}

// recallMap takes the map and the addresses of the last run.
func (m *holderMap) recallMap(a *agent.Agent) error {
	var peers [][]fleetapi.Peer
	var links [][]neighbour.Link
	err := m.recall(directoryFile, &peers)
	if err != nil {
		return err
	}
	_ = m.recall(linksFile, &links) // Without them, all are taken to be sound.
	a.RecallDirectory(peers, links)
	encoded, err := durable.ReadFile(filepath.Join(m.cfg.Dir, mapFile), whereabouts.MaxMapBytes)
	if err != nil {
		return err
	}
	file := a.KeptTable(whereabouts.TableOf(encoded))
	if file == nil {
		return whereabouts.ErrOtherTable
	}
	return m.useMap(file, encoded)
}

func (m *holderMap) recall(name string, into any) error {
	encoded, err := durable.ReadFile(filepath.Join(m.cfg.Dir, name), whereabouts.MaxMapBytes)
	if err != nil {
		return err
	}
	return wire.CBOR.Unmarshal(encoded, into)
}

func (m *holderMap) useMap(table *placement.TableFile, encoded []byte) error {
	locator := placement.NewLocator(table)
	holders, err := whereabouts.Decode(locator, encoded)
	if err != nil {
		return err
	}
	before := m.tracks.locator.Swap(locator)
	if before != nil { // Pulls that were admitted must go on finding their holders.
		for _, track := range before.Loaded() {
			_ = locator.Load(track) // Failing that, it is left to the origin.
		}
	}
	m.update(func() {
		m.sources.Finder = holders
		m.granter.followBackhaul()
	})
	return nil
}

// saveForRestart spares the disk a file that it has already.
func (m *holderMap) saveForRestart(name string, content []byte) {
	m.saving.Lock()
	defer m.saving.Unlock()
	path := filepath.Join(m.cfg.Dir, name)
	kept, _ := os.ReadFile(path)
	if bytes.Equal(kept, content) {
		return
	}
	err := durable.WriteFile(path, content, 0o600)
	if err != nil {
		m.log.Debug("a file for finding neighbours was not saved", "error", err)
	}
}

// locate reads a track's lanes from the disk, so that its holders can be named under the lock.
func (t *tracks) locate(track chunk.TrackID) {
	locator := t.locator.Load()
	if locator == nil || locator.Has(track) {
		return
	}
	err := t.tableReads.Do(locator, func() error { return locator.Load(track) })
	if err != nil {
		t.log.Debug("a track is left to the origin", "track", track, "error", err)
	}
}
