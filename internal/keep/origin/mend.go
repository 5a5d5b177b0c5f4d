package origin

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// cityWait bounds one round of fetching from access points, since the keeper does nothing else meanwhile.
	cityWait = time.Minute
	// cityRest follows a round that has brought nothing.
	cityRest = 10 * time.Second
)

// lostChunk is one of which no node has given a copy.
type lostChunk struct {
	title.Chunk
	id chunk.ID
}

// mendFromCity stores the lost chunks that access points still have. The other nodes then heal from this one.
func (k *keeper) mendFromCity(ctx context.Context) {
	wanted := k.name == catalogue.Titles && len(k.lacks().lost) > 0
	if !wanted || k.lent.FromCity == nil || time.Since(k.cityFailedAt) < cityRest {
		return
	}
	round, cancel := context.WithTimeout(ctx, cityWait)
	defer cancel()
	lost := k.lostChunks(round)
	rand.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] }) // Those that stall must not use up every round.
	mended := 0
	for _, c := range lost {
		data, found := k.lent.FromCity(round, c.id, c.Chunk)
		if !found {
			continue
		}
		err := k.shelf.Store.Put(ctx, []title.Object{{Hash: c.Hash, Data: data}})
		if err != nil {
			k.config.Log.Error("can't store a lost chunk that an access point has given", "error", err)
			break
		}
		mended++
	}
	if mended == 0 {
		k.cityFailedAt = time.Now()
		return
	}
	k.metrics.healed.Add(float64(mended))
	k.config.Log.Info("mended lost chunks from access points", "chunks", mended)
}

// lostChunks finds what the last heal lacked in the tracks of the titles that are not whole.
func (k *keeper) lostChunks(ctx context.Context) (chunks []lostChunk) {
	lost := k.lacks().lost
	for _, root := range k.unchecked(k.catalogue.Roots(k.name)) {
		tracks, err := k.tracksOf(ctx, root)
		if err != nil { // It is lost too.
			continue
		}
		for _, track := range tracks {
			for i, c := range track.Chunks {
				if lost[c.Hash] {
					chunks = append(chunks, lostChunk{c, chunk.ID{Track: track.ID, Index: int32(i)}})
				}
			}
		}
	}
	return chunks
}

// serveLost lists the titles' objects that this node could get from no other.
func (s *service) serveLost(*http.Request) ([]title.Hash, error) {
	titles := s.keepers[0]
	return slices.AppendSeq([]title.Hash{}, maps.Keys(titles.lacks().lost)), nil
}
