package stockdir

import (
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// A listing reads so many names at a time, and has so many such parts looked at together, since flash answers those as quickly as one.
const partNames, partsAtOnce = 256, 8

// sizes has those of the files, at 5 bytes a chunk. A stock has a track's chunks side by side, so each entry is for a block of them.
type sizes map[chunk.ID]*[blockChunks]int32

const blockChunks = 32

func blockOf(id chunk.ID) chunk.ID { return chunk.ID{Track: id.Track, Index: id.Index / blockChunks} }

// of gives 0 for a chunk with no file.
func (s sizes) of(id chunk.ID) int64 {
	block := s[blockOf(id)]
	if block == nil {
		return 0
	}
	return int64(block[id.Index%blockChunks])
}

func (s sizes) set(id chunk.ID, size int64) {
	block := s[blockOf(id)]
	if block == nil {
		block = new([blockChunks]int32)
		s[blockOf(id)] = block
	}
	block[id.Index%blockChunks] = int32(size)
	if size == 0 && *block == [blockChunks]int32{} {
		delete(s, blockOf(id))
	}
}

// all lets its caller set sizes to 0.
func (s sizes) all() iter.Seq[chunk.ID] {
	return func(yield func(chunk.ID) bool) {
		for at, block := range s {
			for i := range int32(blockChunks) {
				if block[i] != 0 && !yield(chunk.ID{Track: at.Track, Index: at.Index*blockChunks + i}) {
					return
				}
			}
		}
	}
}

// parseName undoes Name.
func parseName(name string) (id chunk.ID, ok bool) {
	hex, decimal, _ := strings.Cut(strings.TrimSuffix(name, suffix), "-")
	track, _ := strconv.ParseUint(hex, 16, 64) // The name is compared next.
	index, _ := strconv.ParseUint(decimal, 10, 31)
	id = chunk.ID{Track: chunk.TrackID(track), Index: int32(index)}
	return id, name == Name(id)
}

// findChunks lists the folder, for as long as the disk goes on answering.
func (d *Dir) findChunks() (sizes, error) {
	found, err := diskcall.Follow(d.life, d.writes, d.path, d.list, nil)
	if errors.Is(err, fs.ErrNotExist) {
		return sizes{}, nil
	}
	return found, err
}

func (d *Dir) list(moved *atomic.Bool) (sizes, error) {
	folder, err := os.Open(d.path)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	found := sizes{}
	var finding sync.Mutex
	var parts errgroup.Group
	parts.SetLimit(partsAtOnce)
	for err == nil && d.life.Err() == nil {
		var names []string
		names, err = folder.Readdirnames(partNames)
		parts.Go(func() error {
			for _, name := range names {
				id, size := d.examine(name)
				moved.Store(true)
				if size > 0 {
					finding.Lock()
					found.set(id, size)
					finding.Unlock()
				}
			}
			return nil
		})
	}
	_ = parts.Wait() // None fails.
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return found, errors.Join(err, d.life.Err())
}

// examine gives a size of 0 for a file that is no chunk. It deletes one that was meant to be, as when a power cut has ended its write.
func (d *Dir) examine(name string) (id chunk.ID, size int64) {
	if !strings.Contains(name, suffix) {
		return id, 0
	}
	path := filepath.Join(d.path, name)
	id, isChunk := parseName(name)
	info, err := os.Lstat(path)
	if isChunk && err == nil && info.Size() > 0 && info.Size() <= title.MaxChunkBytes {
		return id, info.Size()
	}
	remove(path)
	return id, 0
}
