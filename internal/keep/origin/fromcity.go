package origin

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// cityRound is how long chunks of one list are begun, before those that were lost meanwhile get their turn.
	cityRound = time.Minute
	// cityRest follows a round that has brought nothing.
	cityRest = 10 * time.Second
	// What has come is stored after cityBatchWait, or once it is cityBatchBytes.
	cityBatchWait, cityBatchBytes = 2 * time.Second, 64 << 20
)

// mendFromCity stores the lost chunks that access points still have. The other nodes then heal from this one.
// It runs beside keep, which must go on finding further losses, or access points would delete their last copies.
func (m *maintainer) mendFromCity(ctx context.Context) {
	for {
		select {
		case lost := <-m.wanted:
			mended := m.askCity(ctx, lost)
			if mended == 0 {
				pause.For(ctx, cityRest)
				continue
			}
			m.metrics.healed.Add(float64(mended))
			m.config.Log.Info("mended lost chunks from access points", "chunks", mended)
		case <-ctx.Done():
			return
		}
	}
}

func (m *maintainer) askCity(ctx context.Context, lost []lostChunk) (mended int) {
	rand.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] }) // Those that stall must not use up every round.
	for began := time.Now(); len(lost) > 0 && time.Since(began) < cityRound && ctx.Err() == nil; {
		var batch []title.Object
		for size, batchBegan := 0, time.Now(); len(lost) > 0 && size < cityBatchBytes && time.Since(batchBegan) < cityBatchWait; lost = lost[1:] {
			if data, err := m.hooks.FromCity(ctx, lost[0].id, lost[0].Chunk); err == nil {
				batch, size = append(batch, title.Object{Hash: lost[0].Hash, Data: data}), size+len(data)
			}
		}
		if len(batch) == 0 {
			continue
		}
		if err := m.betweenSweeps(ctx, func() error { return m.putIfLost(ctx, batch) }); err != nil {
			m.config.Log.Error("can't store a lost chunk that an access point has given", "error", err)
			return mended
		}
		mended += len(batch)
	}
	return mended
}

// putIfLost brings back nothing that a purge has deleted meanwhile.
func (m *maintainer) putIfLost(ctx context.Context, objects []title.Object) error {
	lost := m.lacks().lost
	objects = slices.DeleteFunc(slices.Clone(objects), func(o title.Object) bool { return !lost[o.Hash] })
	if len(objects) == 0 {
		return nil
	}
	return m.shelf.Store.Put(ctx, objects)
}
