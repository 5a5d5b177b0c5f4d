package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// These are part of the stored format: with other values, no pack would be found again.
const (
	// packBytes is traded between the memory of a node that writes one, and the number of keys.
	packBytes = 256 << 20
	// A track of under leastPacked chunks has no packs, which would save few keys.
	leastPacked = 16
	// packTag is how the name of a pack begins, and no object's hash.
	packTag = "roadpack\x00\x01"
)

// Pack is a run of a track's chunks under one key, and holds their bytes and nothing else. Its name follows from their
// hashes and sizes, so a manifest says which packs may have its chunks, and where. A Store deletes, retires and moves
// a pack by its name, as it does an object by its hash.
type Pack struct {
	Name   title.Hash
	Chunks []title.Chunk
}

// PacksOf cuts a track into packs, whether or not they have been written.
func PacksOf(chunks []title.Chunk) (packs []Pack) {
	if len(chunks) < leastPacked {
		return nil
	}
	first, size := 0, int64(0)
	for i, c := range chunks {
		if i > first && size+int64(c.Size) > packBytes {
			packs = append(packs, newPack(chunks[first:i]))
			first, size = i, 0
		}
		size += int64(c.Size)
	}
	return append(packs, newPack(chunks[first:]))
}

func newPack(chunks []title.Chunk) Pack {
	table, row := sha256.New(), make([]byte, 0, sha256.Size+4)
	for i := range chunks {
		table.Write(binary.BigEndian.AppendUint32(append(row, chunks[i].Hash[:]...), uint32(chunks[i].Size)))
	}
	return Pack{Name: title.Hash(table.Sum([]byte(packTag))), Chunks: chunks}
}

func isPack(name title.Hash) bool { return bytes.HasPrefix(name[:], []byte(packTag)) }

// Bytes gives its size.
func (p Pack) Bytes() int64 { return bytesOf(p.Chunks) }

func bytesOf(chunks []title.Chunk) (size int64) {
	for i := range chunks {
		size += int64(chunks[i].Size)
	}
	return size
}

// packPrefix is out of the reach of a release that has no packs, and would sweep them.
func (s *Store) packPrefix() string { return strings.TrimSuffix(s.prefix, "/") + "-packs/" }

// PutPack writes a pack whole or not at all. Read must give checked bytes.
func (s *Store) PutPack(ctx context.Context, pack Pack, read func(context.Context, title.Hash) ([]byte, error)) error {
	data := make([]byte, pack.Bytes())
	parts := cut(data, pack.Chunks)
	err := each(ctx, len(parts), func(ctx context.Context, i int) error {
		chunk, err := read(ctx, parts[i].Hash)
		copy(parts[i].Data, chunk)
		return err
	})
	if err != nil {
		return err
	}
	err = s.refresh(ctx)
	if err != nil {
		return err
	}
	err = s.put(ctx, s.key(pack.Name), data)
	if err != nil {
		return fmt.Errorf("S3: %w", err)
	}
	return nil
}

// cut gives each chunk its part of some bytes, for as long as they last.
func cut(data []byte, chunks []title.Chunk) []title.Object {
	objects := make([]title.Object, len(chunks))
	for i, c := range chunks {
		size := min(int(c.Size), len(data))
		objects[i], data = title.Object{Hash: c.Hash, Data: data[:size:size]}, data[size:]
	}
	return objects
}

// ReadPack gives a pack's chunks from first up to end, by one ranged read. The caller must check their hashes.
func (s *Store) ReadPack(ctx context.Context, pack Pack, first, end int) ([]title.Object, error) {
	var part minio.GetObjectOptions
	from, to := bytesOf(pack.Chunks[:first]), bytesOf(pack.Chunks[:end])
	if from == to { // No range is empty.
		return cut(nil, pack.Chunks[first:end]), nil
	}
	part.Set("Range", fmt.Sprintf("bytes=%d-%d", from, to-1))
	data, err := s.read(ctx, pack.Name, func(ctx context.Context, key string, _ title.Hash) ([]byte, error) {
		data, err := s.getPart(ctx, key, part)
		switch {
		case absent(err):
			return nil, blob.ErrNotFound
		case minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable: // The pack has lost its end.
			return nil, nil
		case err != nil:
			return nil, fmt.Errorf("S3: %w", err)
		}
		return data, nil
	})
	if err != nil {
		return nil, err
	}
	return cut(data, pack.Chunks[first:end]), nil
}
