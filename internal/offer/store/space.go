package store

import (
	"cmp"
	"iter"
	"slices"
)

// blockBytes is the unit of space. No two chunks share a block, so a torn write cannot harm a
// neighbour.
const blockBytes = 4096

// MaxQuota is the most that the store's block numbers can address, with room for padding.
const MaxQuota = 8e12

// An extent is a run of blocks in the chunk file.
type extent struct{ first, count uint32 }

func (x extent) end() uint32 { return x.first + x.count }

func (x extent) bytes() int64 { return int64(x.count) * blockBytes }

func blocksFor(size int32) uint32 { return uint32((int64(size) + blockBytes - 1) / blockBytes) }

// space hands out blocks. It grows the file only when no block within it is free, so the file
// never outgrows the most that was held at once, and a full disk still has room for a swap.
type space struct {
	free []extent // sorted, and never adjacent
	top  uint32   // every block from here on is free
}

// spaceAround returns the space that the given extents leave free.
func spaceAround(used []extent) (s space) {
	slices.SortFunc(used, func(a, b extent) int { return cmp.Compare(a.first, b.first) })
	for _, x := range used {
		if x.first > s.top {
			s.free = append(s.free, extent{s.top, x.first - s.top})
		}
		s.top = max(s.top, x.end())
	}
	return s
}

func (s *space) take(blocks uint32) (taken []extent) {
	for blocks > 0 && len(s.free) > 0 {
		at := s.bestFit(blocks)
		x := extent{s.free[at].first, min(s.free[at].count, blocks)}
		if s.free[at] = (extent{x.end(), s.free[at].count - x.count}); s.free[at].count == 0 {
			s.free = slices.Delete(s.free, at, at+1)
		}
		taken, blocks = append(taken, x), blocks-x.count
	}
	if blocks > 0 {
		taken = append(taken, extent{s.top, blocks})
		s.top += blocks
	}
	return taken
}

// bestFit finds the smallest free extent that is large enough, or else the largest.
func (s *space) bestFit(blocks uint32) (best int) {
	for i, x := range s.free {
		if x.count == blocks {
			return i
		}
		have := s.free[best].count
		if have < blocks && x.count > have || x.count > blocks && x.count < have {
			best = i
		}
	}
	return best
}

func (s *space) give(extents []extent) {
	for _, x := range extents {
		at, _ := slices.BinarySearchFunc(s.free, x.first, func(f extent, first uint32) int { return cmp.Compare(f.first, first) })
		from, to := at, at
		if at < len(s.free) && s.free[at].first == x.end() {
			x.count += s.free[at].count
			to++
		}
		if at > 0 && s.free[at-1].end() == x.first {
			x = extent{s.free[at-1].first, s.free[at-1].count + x.count}
			from--
		}
		if x.end() == s.top {
			s.free, s.top = s.free[:from], x.first
		} else {
			s.free = slices.Replace(s.free, from, to, x)
		}
	}
}

// transfer reads or writes p at offset off of the chunk that lies in the given extents.
func transfer(call func([]byte, int64) (int, error), extents []extent, p []byte, off int64) error {
	return transferAtScale(call, extents, blockBytes, p, off)
}

// transferAtScale is transfer for a file that has so many bytes for each block.
func transferAtScale(call func([]byte, int64) (int, error), extents []extent, scale int64, p []byte, off int64) error {
	for at, n := range runs(extents, scale, off, int64(len(p))) {
		if _, err := call(p[:n], at); err != nil {
			return err
		}
		p = p[n:]
	}
	return nil
}

// runs gives the offset and length of each run of such a file that has some of a chunk's bytes.
func runs(extents []extent, scale, off, bytes int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for _, x := range extents {
			length := int64(x.count) * scale
			if n := min(bytes, length-off); n > 0 {
				if !yield(int64(x.first)*scale+off, n) {
					return
				}
				bytes -= n
			}
			off = max(off-length, 0)
		}
	}
}
