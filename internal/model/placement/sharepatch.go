package placement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// A share's patch is its stored form with only the cuts that differ from another share's. It is only ever sent.
// Each is the step to its lane, and a cut-off that is 0 where the lane is given up.

// shareHeadBytes is the header and the table's digest.
const shareHeadBytes = len(shareFormat) + 1 + len(Digest{})

// PatchFrom gives the patch that makes the share from base, which may be on another table. TableOf reads it too.
func (s *Share) PatchFrom(base *Share) []byte {
	bare := (&Share{table: s.table, gaps: s.gaps, singles: s.singles}).Encode()
	changed := changedCuts(base.cuts, s.cuts)
	patch := binary.AppendUvarint(slices.Clone(bare[:shareHeadBytes]), uint64(len(changed)))
	lane := int32(0)
	for _, c := range changed {
		patch = append(binary.AppendUvarint(patch, uint64(c.Lane()-lane)), c.Level())
		lane = c.Lane()
	}
	return append(patch, bare[shareHeadBytes+1:]...) // That skips its count of no cuts.
}

// changedCuts gives the cuts of the lanes that differ, with a level of 0 for those that are gone.
func changedCuts(was, is []Cut) (changed []Cut) {
	for len(was)+len(is) > 0 {
		switch {
		case len(was) > 0 && len(is) > 0 && was[0] == is[0]:
			was, is = was[1:], is[1:]
		case len(is) == 0 || len(was) > 0 && was[0].Lane() < is[0].Lane():
			changed, was = append(changed, NewCut(was[0].Lane(), 0)), was[1:]
		case len(was) == 0 || is[0].Lane() < was[0].Lane():
			changed, is = append(changed, is[0]), is[1:]
		default:
			changed, was, is = append(changed, is[0]), was[1:], is[1:]
		}
	}
	return changed
}

// ApplySharePatch gives a share's stored form from its patch and its base's stored form. The caller checks its digest.
func ApplySharePatch(patch, base []byte) ([]byte, error) {
	for _, data := range [][]byte{patch, base} {
		_, err := TableOf(data)
		if err != nil {
			return nil, err
		}
	}
	was, sound := readCuts(afterTable(base), maxLanes)
	r := afterTable(patch)
	cuts, applied := applyCuts(r, was)
	if !sound || !applied {
		return nil, fmt.Errorf("a share's patch: %w", errDamaged)
	}
	share := append(make([]byte, 0, len(base)+len(patch)), patch[:shareHeadBytes]...)
	return append(appendCuts(share, cuts), patch[len(patch)-r.Len():]...), nil
}

func applyCuts(r *bytes.Reader, was []Cut) ([]Cut, bool) {
	changes, ok := step(r)
	cuts, lane := make([]Cut, 0, len(was)), int32(0)
	for range changes {
		skip, ok := step(r)
		level, err := r.ReadByte()
		lane += skip
		if !ok || err != nil || lane >= maxLanes {
			return nil, false
		}
		cuts = append(cuts, was[:placeOf(was, lane)]...)
		was = was[placeOf(was, lane+1):]
		if level > 0 {
			cuts = append(cuts, NewCut(lane, level))
		}
	}
	return append(cuts, was...), ok
}
