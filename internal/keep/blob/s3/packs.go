package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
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
// hashes and sizes, so a manifest says which packs may have its chunks, and where. A Store deletes and retires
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

// IsPack tells the name of a pack from the hash of an object.
func IsPack(name title.Hash) bool { return bytes.HasPrefix(name[:], []byte(packTag)) }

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

// PutPack writes a pack whole or not at all, in place of its keys below the floor. Read must give checked bytes.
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
	below, _, err := s.keysBelow(ctx, pack.Name)
	if err != nil {
		return err
	}
	return s.replace(ctx, s.key(pack.Name), data, below)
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

// CheckPack reads a pack's chunks from first up to end, and reports which are whole under its present key.
func (s *Store) CheckPack(ctx context.Context, pack Pack, first, end int) (whole []bool, err error) {
	err = s.refresh(ctx)
	if err != nil {
		return nil, err
	}
	data, err := s.getRange(ctx, s.key(pack.Name), bytesOf(pack.Chunks[:first]), bytesOf(pack.Chunks[:end]))
	if err != nil && !blob.Lost(err) {
		return nil, err
	}
	for _, object := range cut(data, pack.Chunks[first:end]) {
		whole = append(whole, title.Verify(object) == nil)
	}
	return whole, nil
}

// ReadChunk gives the checked bytes of a pack's chunk, from any key that has them. It also reports whether the present
// key has wrong ones.
func (s *Store) ReadChunk(ctx context.Context, pack Pack, index int) (data []byte, damaged bool, err error) {
	from, c := bytesOf(pack.Chunks[:index]), pack.Chunks[index]
	data, err = s.read(ctx, pack.Name, func(ctx context.Context, key string, _ title.Hash) ([]byte, error) {
		data, err := s.getRange(ctx, key, from, from+int64(c.Size))
		if err != nil {
			return nil, err
		}
		err = title.Verify(title.Object{Hash: c.Hash, Data: data})
		if err != nil {
			damaged = damaged || key == s.key(pack.Name)
			return nil, fmt.Errorf("S3: the pack %s: %w", pack.Name, err)
		}
		return data, nil
	})
	return data, damaged, err
}

// HasPacks reports which of some packs are under their present keys, at their full size. It moves up those below the floor.
func (s *Store) HasPacks(ctx context.Context, packs []Pack) ([]bool, error) {
	err := s.refresh(ctx)
	if err != nil {
		return nil, err
	}
	has := make([]bool, len(packs))
	err = each(ctx, len(packs), func(ctx context.Context, i int) error {
		info, err := s.client.StatObject(ctx, s.bucket, s.key(packs[i].Name), minio.StatObjectOptions{})
		has[i] = info.Size == packs[i].Bytes()
		if absent(err) {
			has[i], err = s.MovePackUp(ctx, packs[i])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return has, nil
}
