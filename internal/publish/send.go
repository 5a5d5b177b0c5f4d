package publish

import (
	"context"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// uploadsAtOnce, for each title in hand, is two for each of three nodes: one is stored while the other comes.
	uploadsAtOnce = 6
	// batchChunks keeps a batch of tiny chunks, each a file at the origin, as quick as one of large ones.
	batchChunks = 512
	// commitTries bounds the rounds of a publish whose chunks keep going missing before its commit.
	// A purge of many titles sweeps uploads away until its end, so the pauses between them double, and add up to four minutes.
	commitTries                          = 16
	firstCommitPause, longestCommitPause = 125 * time.Millisecond, 30 * time.Second
)

// Store is the part of *originapi.Client that takes chunks.
type Store interface {
	Missing(ctx context.Context, hashes []title.Hash) ([]title.Hash, error)
	Upload(ctx context.Context, chunks []title.Object) error
}

// Origin is the part of *originapi.Client that Send uses.
type Origin interface {
	Store
	Commit(ctx context.Context, draft *title.Manifest, forecast float64) (originapi.Title, error)
}

// Result is an acknowledged title.
type Result struct {
	originapi.Title
	// Sent counts the bytes that the origin did not have already.
	Sent int64 `json:"sent_bytes"`
	// Ladders is set by a Publisher, for a title with several video renditions.
	Ladders []title.Ladder `json:"ladders,omitempty"`
	// NoLastResort is set by a Publisher too. Programs compare the JSON with the catalogue's entry, and have this from the status.
	NoLastResort title.Lack `json:"-"`
}

// Send uploads the chunks that the origin lacks, and commits the manifest. It keeps no state of its
// own: to resume after an interruption, call it again. An unchanged title keeps its version.
func Send(ctx context.Context, origin Origin, p *Package, forecast float64, progress Progress) (Result, error) {
	commit := func() (originapi.Title, error) { return origin.Commit(ctx, p.Manifest, forecast) }
	return p.send(ctx, origin, newUplink(uploadsAtOnce), progress, commit)
}

func (p *Package) send(ctx context.Context, origin Store, link *uplink, progress Progress, commit func() (originapi.Title, error)) (result Result, err error) {
	for try := range commitTries {
		if try > 0 && !pause.For(ctx, min(firstCommitPause<<(try-1), longestCommitPause)) {
			return result, ctx.Err()
		}
		var missing []place
		if missing, err = p.missing(ctx, origin); err != nil {
			return result, err
		}
		var sent int64
		if sent, err = p.upload(ctx, origin, link, missing, progress); err != nil {
			return result, err
		}
		result.Sent += sent
		if p.files != nil {
			if err := p.files.check(); err != nil {
				return result, sourceError{err}
			}
		}
		result.Title, err = commit()
		if !originapi.IsMissing(err) {
			break
		}
	}
	return result, err
}

// place is a chunk, and where it is in a package.
type place struct {
	title.Chunk
	track, index int
}

// missing lists, once each and in order, the chunks that the origin lacks.
func (p *Package) missing(ctx context.Context, origin Store) ([]place, error) {
	var hashes []title.Hash
	places := map[title.Hash]place{}
	for track, t := range p.Manifest.Tracks {
		for index, c := range t.Chunks {
			if _, seen := places[c.Hash]; !seen {
				hashes, places[c.Hash] = append(hashes, c.Hash), place{c, track, index}
			}
		}
	}
	hashes, err := origin.Missing(ctx, hashes)
	missing := make([]place, 0, len(hashes))
	for _, hash := range hashes {
		if at, ours := places[hash]; ours {
			missing = append(missing, at)
		}
	}
	return missing, err
}

func (p *Package) upload(ctx context.Context, origin Store, link *uplink, chunks []place, progress Progress) (total int64, err error) {
	total = bytesOf(chunks)
	advance := progress.begin(p.Manifest.Name, Sending, total)
	err = link.each(ctx, inBatches(chunks), func(ctx context.Context, batch []place) error {
		err := p.uploadBatch(ctx, origin, batch)
		if err == nil {
			advance(bytesOf(batch))
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return total, nil
}

func bytesOf(chunks []place) (total int64) {
	for _, c := range chunks {
		total += int64(c.Size)
	}
	return total
}

func inBatches(chunks []place) (batches [][]place) {
	for len(chunks) > 0 {
		n, size := 1, int64(chunks[0].Size)
		for ; n < len(chunks) && n < batchChunks && size+int64(chunks[n].Size) <= title.GoodBatchBytes; n++ {
			size += int64(chunks[n].Size)
		}
		batches, chunks = append(batches, chunks[:n]), chunks[n:]
	}
	return batches
}

func (p *Package) uploadBatch(ctx context.Context, origin Store, batch []place) error {
	objects := make([]title.Object, len(batch))
	for i, c := range batch {
		b, err := p.Chunk(c.track, c.index)
		if err != nil {
			return sourceError{err}
		}
		objects[i] = title.Object{Hash: c.Hash, Data: b}
	}
	err := origin.Upload(ctx, objects)
	if err != nil && title.Verify(objects...) != nil { // the origin checks them anyway, so this only explains
		return sourceError{fmt.Errorf("the package %w", errChanged)}
	}
	return err
}
