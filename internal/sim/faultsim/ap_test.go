package faultsim

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/holder"
	"velmora.example/roadside.git/internal/rollout"
)

const fillsAtOnce = 2

// accessPoint is the shell around a holder.
type accessPoint struct {
	host
	*world
	index int32
	// backup is what a rollback of the disk goes back to.
	disk, backup disk
	// full fails every write. slow multiplies the time that a fill takes.
	full bool
	slow float64
	// unrated reports no rate, as an earlier release does, and unaware the usual one, whatever slow is.
	unrated, unaware bool
	// busy says that it is slow because viewers take the rest of its backhaul.
	busy bool
	// refusesChunks fails only the writes of chunks. quota, if set, is less than its registered disk.
	refusesChunks bool
	quota         int64
	// fullAt, if set, is how many chunks its file system has room for.
	fullAt int

	holder  *holder.Holder
	origin  *node
	heard   float64
	filling int
}

// disk holds what is synced.
type disk struct {
	incarnation uint64
	state       []byte
	// intact has every stored chunk, and is false for a damaged one.
	intact map[chunk.ID]bool
}

func (d disk) clone() disk { return disk{d.incarnation, d.state, maps.Clone(d.intact)} }

func (d disk) chunks() []chunk.ID {
	return slices.SortedFunc(maps.Keys(d.intact), func(a, b chunk.ID) int {
		return cmp.Or(cmp.Compare(a.Track, b.Track), cmp.Compare(a.Index, b.Index))
	})
}

func (w *world) addAP() {
	a := &accessPoint{host: w.newHost("ap%d", len(w.aps)), world: w, index: int32(len(w.aps)), slow: 1}
	a.wipe()
	a.backup, w.aps = a.disk.clone(), append(w.aps, a)
	a.start()
}

func (a *accessPoint) wipe() { a.disk = disk{incarnation: a.Uint64(), intact: map[chunk.ID]bool{}} }

func (a *accessPoint) start() {
	a.up, a.life = true, a.life+1
	cfg := holder.Config{AP: a.index, Incarnation: a.disk.incarnation, Capacity: cmp.Or(a.quota, a.registry.diskBytes), History: a.record}
	h, err := holder.New(cfg, a.disk.state, maps.Keys(a.disk.intact))
	a.must(err)
	a.holder, a.filling, a.origin, a.heard = h, 0, pick(a.world, a.nodes), a.now
	a.every(&a.host, duty.HeartbeatSeconds, a.heartbeat)
	a.every(&a.host, 0.5, a.pump)
	a.report()
}

func (a *accessPoint) heartbeat() {
	if a.now-a.heard > 1.5*duty.HeartbeatSeconds {
		a.origin = pick(a.world, a.nodes)
	}
	a.report()
}

func (a *accessPoint) report() {
	report, origin := a.holder.Report(int64(backhaul/a.slow)), a.origin
	if a.unaware {
		report.Idle = backhaul
	}
	if !a.unrated {
		report.Rate = report.Idle
	}
	if a.busy {
		report.Rate = backhaul
	}
	a.send(&a.host, &origin.host, func() { origin.report(a, report) })
}

func (a *accessPoint) take(order *duty.Order, from *rollout.Snapshot) {
	var lists []*placement.List
	for _, share := range a.holder.Lacks(order) {
		digest, err := placement.TableOf(share)
		a.must(err)
		list, err := from.Table(digest).List(share)
		a.must(err)
		lists = append(lists, list)
	}
	a.must(a.holder.Order(order, lists...))
	a.pump()
}

func (a *accessPoint) pump() {
	if work, ok := a.holder.Work(); ok {
		a.on(&a.host, a.between(0, 0.1), func() { a.write(work) })
	}
	for a.filling < fillsAtOnce {
		fill, ok := a.holder.NextFill(a.clock(&a.host))
		if !ok {
			return
		}
		a.filling++
		a.fetch(fill)
	}
}

var errFull = errors.New("the disk is full")

// write does the work, and tells the holder a moment later: a crash can come before or between.
func (a *accessPoint) write(work holder.Work) {
	if a.full && work.Save != nil {
		a.on(&a.host, 1, func() { a.holder.Done(errFull) })
		return
	}
	if work.Save != nil {
		a.disk.state = work.Save
	}
	for _, id := range work.Delete {
		delete(a.disk.intact, id)
	}
	a.on(&a.host, a.between(0, 0.1), func() {
		a.holder.Done(nil)
		a.report()
		a.pump()
	})
}

func (a *accessPoint) fetch(fill holder.Fill) {
	source, has := &pick(a.world, a.nodes).host, true
	if fill.From != duty.Origin {
		peer := a.aps[fill.From]
		source, has = &peer.host, peer.up && peer.holder.Has(fill.ID) && peer.read(fill.ID)
	}
	reached := source.up && a.now >= source.pausedUntil && !a.blocked[[2]*host{&a.host, source}] && !a.blocked[[2]*host{source, &a.host}]
	end := func(stored bool) {
		if a.filling--; stored {
			a.holder.Stored(fill)
		} else {
			a.holder.Failed(a.clock(&a.host), fill)
		}
		a.pump()
	}
	if reached && a.registry.purged[fill.ID.Track] {
		a.on(&a.host, 0.05, func() {
			a.filling--
			a.holder.Unknown(a.clock(&a.host), fill)
			a.pump()
		})
		return
	}
	if reached && fill.From == duty.Origin && a.registry.missing[fill.ID] {
		a.on(&a.host, 0.05, func() {
			end(false)
			a.holder.Denied()
		})
		return
	}
	if !reached || !has || fill.ID.Track <= a.registry.purgedTo || a.chance(a.weather.lose) {
		a.on(&a.host, 0.05, func() { end(false) })
		return
	}
	a.on(&a.host, a.slow*fillsAtOnce*chunkBytes/backhaul, func() {
		hasNoRoom := a.fullAt > 0 && len(a.disk.intact) >= a.fullAt
		if a.full || a.refusesChunks || hasNoRoom || int64(len(a.disk.intact)+1)*chunkBytes > a.holder.Capacity {
			end(false)
			a.holder.Cramped(fill)
			return
		}
		a.disk.intact[fill.ID] = true
		a.on(&a.host, 0.02, func() { end(true) })
	})
}

// read verifies a chunk that the holder says it has, before it is sent.
func (a *accessPoint) read(id chunk.ID) bool {
	intact, stored := a.disk.intact[id]
	if !stored {
		a.record(history.Event{Kind: history.Audited, AP: a.index, Count: 1})
	}
	if !intact {
		delete(a.disk.intact, id)
		a.holder.Lost(id)
	}
	return intact
}
