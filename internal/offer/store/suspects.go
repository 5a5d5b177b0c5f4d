package store

import (
	"errors"
	"slices"
	"syscall"

	"velmora.example/roadside.git/internal/offer/disk"
)

const (
	// trialsPerCommit bounds what a commit spends on suspects. Each takes a sync.
	trialsPerCommit = 16
	// A suspect that fails its trial waits for firstRest commits, and twice as many after each further failure. A failed
	// sync also costs the chunks that are arriving.
	firstRest, longestRest = 64, 1 << 16
)

// A suspect is a run of blocks where a write may have failed. A failed sync doesn't say where, so most are sound.
type suspect struct {
	extent
	// rest is how many commits it waits for its trial, and rested how many have passed.
	rest, rested int
}

func (x suspect) nextRest() int { return min(max(2*x.rest, firstRest), longestRest) }

// suspects are neither free nor in use, and count against the quota. No chunk gets their blocks until those have
// taken a write by themselves, or one dead sector would fail every batch.
type suspects struct {
	waiting []suspect
	bytes   int64
	// refused has the blocks whose own write, or read of a spare chunk, has failed, until their trial. They count against no quota, and are
	// only used last, since a further failure there costs no other chunk.
	refused      []extent
	refusedBytes int64
}

// blamesBlocks reports whether a write's failure may be that of the place which it went to.
func blamesBlocks(err error) bool {
	return err != nil && !disk.ReadOnly(err) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT)
}

func (u *suspects) add(rest int, extents ...extent) {
	for _, x := range extents {
		if x.count > 0 {
			u.waiting = append(u.waiting, suspect{extent: x, rest: rest})
			u.bytes += x.bytes()
		}
	}
}

func (u *suspects) putLast(extents []extent) {
	for _, x := range extents {
		u.refused = append(u.refused, x)
		u.refusedBytes += x.bytes()
	}
}

// reuseRefused frees the oldest of those, as far as the quota has no other room. It needs the lock.
func (s *Store) reuseRefused() {
	u := &s.suspects
	for len(u.refused) > 0 && s.usage.Used+u.bytes+u.refusedBytes > s.quota {
		s.space.give([]extent{u.takeRefused()})
	}
}

func (u *suspects) takeRefused() extent {
	oldest := u.refused[0]
	u.refused = u.refused[1:]
	u.refusedBytes -= oldest.bytes()
	return oldest
}

// trySuspects frees those that take a write, and halves one that doesn't. It needs both locks, and a disk that has
// taken the last commit.
func (s *Store) trySuspects() {
	u := &s.suspects
	for i := range u.waiting {
		u.waiting[i].rested++
	}
	for range trialsPerCommit {
		at := slices.IndexFunc(u.waiting, func(x suspect) bool { return x.rested > x.rest })
		if at < 0 && len(u.refused) > 0 {
			u.add(0, u.takeRefused())
			at = len(u.waiting) - 1
		}
		if at < 0 {
			return
		}
		x := u.waiting[at]
		err := s.tryBlocks(x.extent)
		u.waiting = slices.Delete(u.waiting, at, at+1)
		u.bytes -= x.bytes()
		if blamesBlocks(err) {
			half := extent{x.first, x.count / 2}
			u.add(x.nextRest(), half, extent{half.end(), x.count - half.count})
			return
		}
		if err == nil {
			s.refusals = Refusals{}
		}
		s.space.give([]extent{x.extent})
	}
}

func (s *Store) tryBlocks(x extent) error {
	zeros := make([]byte, pieceBytes)
	for off := int64(0); off < x.bytes(); off += pieceBytes {
		piece := zeros[:min(pieceBytes, x.bytes()-off)]
		err := s.unlocked(func() error { return transfer(s.data.WriteAt, []extent{x}, piece, off) })
		if err != nil {
			return err
		}
	}
	return s.noteSync(s.unlocked(s.data.Sync))
}

// noteSync takes the result of each sync of the chunk file. A failure is reported only once, and may have cost any
// chunk that was written before it.
func (s *Store) noteSync(err error) error {
	if err != nil {
		s.failedSyncs++
		s.syncErr = err
	}
	return err
}
