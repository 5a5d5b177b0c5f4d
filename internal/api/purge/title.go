package purge

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A restored origin can't name the versions that it has lost, though sites hold them and tablets have their passes. So its
// purge also voids the title's passes of all earlier eras, but for a version that stays. Both facts are marks: entries
// with an ID that no track has, which are saved and passed on as any other.

// A Mark stands for a title.
type Mark chunk.TrackID

// MarkOf takes a title's name.
func MarkOf(name string) Mark { return Mark(idOf("title " + name)) }

func keptMark(first chunk.TrackID) chunk.TrackID { return idOf(fmt.Sprintf("kept %d", first)) }

func idOf(text string) chunk.TrackID {
	sum := sha256.Sum256([]byte(text))
	return chunk.TrackID(binary.BigEndian.Uint64(sum[:]))
}

// Marks gives the IDs that purge a title, but for the version with some tracks, if there are any. A ledger must
// hear them at once, or in this order.
func Marks(name string, kept []chunk.TrackID) (marks []chunk.TrackID) {
	if len(kept) > 0 {
		marks = append(marks, keptMark(kept[0]))
	}
	return append(marks, chunk.TrackID(MarkOf(name)))
}

// VoidsPass is Voids for a pass, whose era may be an earlier one than the origin's.
func (l *Ledger) VoidsPass(title Mark, first chunk.TrackID, era uint32) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.voids(first, era) {
		return true
	}
	return l.voids(chunk.TrackID(title), era) && !l.voids(keptMark(first), era)
}
