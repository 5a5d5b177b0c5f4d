package placement

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/media/chunk"
)

// Each format begins with three letters and a byte for its version.
const (
	tableFormat     = "RST"
	shareFormat     = "RSS"
	placementFormat = "RSP"
	version         = 1
)

// ShareVersion is the newest version of the share format. It adds singles. A share without any is
// still written in version 1, so it keeps its digest, and older programs read it.
const ShareVersion = 2

// Versions of the table format. A table is written in the first that can hold it.
const (
	RungsVersion = 2 // adds rungs
	RootsVersion = 3 // adds the roots of republished tracks
	// TableVersion is the newest.
	TableVersion = RootsVersion
)

// A cut's first number holds the change of cut-off, and in its last two bits the lanes skipped.
// From longSkip lanes on, the rest follow in a second number.
const longSkip = 3

var errDamaged = errors.New("damaged")

func header(format string) []byte { return append([]byte(format), version) }

func body(data []byte, format string) ([]byte, error) {
	rest, ok := bytes.CutPrefix(data, []byte(format))
	newest := byte(version)
	switch format {
	case shareFormat:
		newest = ShareVersion
	case tableFormat:
		newest = TableVersion
	}
	switch {
	case !ok || len(rest) == 0:
		return nil, errors.New("not in this format")
	case rest[0] < version || rest[0] > newest:
		return nil, fmt.Errorf("format version %d, but this program reads up to version %d", rest[0], newest)
	}
	return rest[1:], nil
}

func marshal(format string, v any) []byte {
	b, err := cbor.Marshal(v)
	if err != nil {
		panic(err) // The stored types are all plain data.
	}
	return append(header(format), b...)
}

func unmarshal(data []byte, format string, v any) error {
	b, err := body(data, format)
	if err != nil {
		return err
	}
	mode, err := cbor.DecOptions{MaxArrayElements: 1 << 22}.DecMode()
	if err != nil {
		return err
	}
	return mode.Unmarshal(b, v)
}

// Encode gives the share's stored form, whose SHA-256 is its digest. It names the table by digest.
// Lanes, cut-offs, tracks and chunks are stored as the steps between them.
func (s *Share) Encode() []byte {
	return s.encode(s.table.digest, func(track chunk.TrackID) int32 { return s.table.slots[track] })
}

func (s *Share) encode(table Digest, slotOf func(chunk.TrackID) int32) []byte {
	b := append(make([]byte, 0, 48+2*len(s.cuts)), header(shareFormat)...)
	b = appendCuts(append(b, table[:]...), s.cuts)
	if len(s.singles) > 0 {
		singles := appendIDs(nil, s.singles, slotOf)
		b[len(shareFormat)] = ShareVersion
		b = append(binary.AppendUvarint(b, uint64(len(singles))), singles...)
	}
	return appendIDs(b, s.gaps, slotOf)
}

func appendCuts(b []byte, cuts []Cut) []byte {
	b = binary.AppendUvarint(b, uint64(len(cuts)))
	lane, level := int32(-1), int32(0)
	for _, c := range cuts {
		skip, rise := c.Lane()-lane-1, int32(c.Level())-level
		b = binary.AppendUvarint(b, uint64((rise<<1^rise>>31)<<2|min(skip, longSkip)))
		if skip >= longSkip {
			b = binary.AppendUvarint(b, uint64(skip-longSkip))
		}
		lane, level = c.Lane(), int32(c.Level())
	}
	return b
}

func appendIDs(b []byte, ids []chunk.ID, slotOf func(chunk.TrackID) int32) []byte {
	slot, index := int32(-1), int32(0)
	for _, id := range ids {
		if next := slotOf(id.Track); next != slot {
			b = binary.AppendUvarint(b, uint64(next-slot-1)<<1|1)
			slot, index = next, WholeTrack-1
		}
		b = binary.AppendUvarint(b, uint64(id.Index-index-1)<<1)
		index = id.Index
	}
	return b
}

// TableOf gives the digest of the table that DecodeShare needs for an encoded share.
func TableOf(share []byte) (Digest, error) {
	b, err := body(share, shareFormat)
	if err == nil && len(b) < len(Digest{}) {
		err = errDamaged
	}
	if err != nil {
		return Digest{}, fmt.Errorf("share: %w", err)
	}
	return Digest(b), nil
}

// DecodeShare reads what Share.Encode wrote.
func DecodeShare(data []byte, table *Table) (*Share, error) {
	tracks := 0
	if table != nil {
		tracks = len(table.entries)
	}
	s, err := readShare(data, table, tracks)
	if err != nil {
		return nil, err
	}
	for _, ids := range [][]chunk.ID{s.gaps, s.singles} {
		for i := range ids {
			ids[i].Track = table.entries[ids[i].Track].Track
		}
	}
	if slices.ContainsFunc(s.singles, func(id chunk.ID) bool { return !s.maySingle(id) }) {
		return nil, fmt.Errorf("share: %w", errDamaged)
	}
	return newShare(table, s.cuts, s.gaps, s.singles), nil
}

// bySlot names a chunk as a stored share does: by its track's place in the table.
func bySlot(slot, index int32) chunk.ID { return chunk.ID{Track: chunk.TrackID(slot), Index: index} }

// afterTable reads on from the table's digest, which TableOf has found.
func afterTable(share []byte) *bytes.Reader {
	return bytes.NewReader(share[len(header(shareFormat))+len(Digest{}):])
}

// readShare gives the cuts, and the gaps and singles by slot. It looks at none of the table's entries.
func readShare(data []byte, table *Table, tracks int) (*Share, error) {
	digest, err := TableOf(data)
	if err != nil {
		return nil, err
	}
	if table == nil || digest != table.digest {
		return nil, fmt.Errorf("share: needs track table %s", digest)
	}
	r := afterTable(data)
	cuts, ok := readCuts(r, table.Lanes())
	s := &Share{table: table, cuts: cuts}
	if ok && data[len(shareFormat)] == ShareVersion {
		s.singles, ok = readSingles(r, tracks)
	}
	if ok {
		s.gaps, ok = readIDs(r, 0, tracks)
	}
	if !ok {
		return nil, fmt.Errorf("share: %w", errDamaged)
	}
	return s, nil
}

func readSingles(r *bytes.Reader, tracks int) ([]chunk.ID, bool) {
	size, ok := step(r)
	if !ok || int(size) > r.Len() {
		return nil, false
	}
	return readIDs(r, r.Len()-int(size), tracks)
}

// step reads a number that is small enough to add to another.
func step(r *bytes.Reader) (int32, bool) {
	n, err := binary.ReadUvarint(r)
	return int32(n), err == nil && n < math.MaxInt32/2
}

func readCuts(r *bytes.Reader, lanes int32) ([]Cut, bool) {
	n, ok := step(r)
	if !ok || int(n) > r.Len() {
		return nil, false
	}
	cuts, lane, level := make([]Cut, n), int32(-1), int32(0)
	for i := range cuts {
		first, ok := step(r)
		lane, level = lane+first&longSkip+1, level+(first>>3^-(first>>2&1))
		if ok && first&longSkip == longSkip {
			var more int32
			more, ok = step(r)
			lane += more
		}
		if !ok || level < 1 || level > math.MaxUint8 || lane >= lanes {
			return nil, false
		}
		cuts[i] = NewCut(lane, Level(level))
	}
	return cuts, true
}

// readIDs reads chunks, by slot, until only so many bytes are left.
func readIDs(r *bytes.Reader, left, tracks int) (ids []chunk.ID, ok bool) {
	slot, index := int32(-1), int32(0)
	for r.Len() > left {
		n, ok := step(r)
		if n&1 == 1 {
			slot, index = slot+n>>1+1, WholeTrack-1
		} else {
			index += n>>1 + 1
		}
		if !ok || slot < 0 || int(slot) >= tracks || index >= maxChunks {
			return nil, false
		}
		if n&1 == 0 {
			ids = append(ids, bySlot(slot, index))
		}
	}
	return ids, r.Len() == left
}

type storedPlacement struct {
	_            struct{} `cbor:",toarray"`
	Number, Base Number
	Extra        uint16
	Tables       [][]byte // the placement's own first
	APs          []storedAP
}

type storedAP struct {
	_           struct{} `cbor:",toarray"`
	Share       []byte
	Unconfirmed bool
	Planned     []byte // empty where it is the same as Share
}

// Encode gives the placement's stored form. Its SHA-256 is the digest that a Record holds.
func (p *Placement) Encode() []byte {
	stored := storedPlacement{Number: p.Number, Base: p.Base, Extra: p.Extra, Tables: [][]byte{p.Table.Encode()}}
	seen := map[Digest]bool{p.Table.digest: true}
	for _, s := range p.Shares {
		if !seen[s.table.digest] {
			seen[s.table.digest], stored.Tables = true, append(stored.Tables, s.table.Encode())
		}
	}
	stored.APs = parallel.Map(len(p.Shares), func(ap int) storedAP {
		a := storedAP{Share: p.Shares[ap].Encode(), Unconfirmed: p.Unconfirmed[ap]}
		if p.Planned[ap].digest != p.Shares[ap].digest {
			a.Planned = p.Planned[ap].Encode()
		}
		return a
	})
	return marshal(placementFormat, stored)
}

// Decode reads what Placement.Encode wrote.
func Decode(data []byte) (*Placement, error) {
	var stored storedPlacement
	if err := unmarshal(data, placementFormat, &stored); err != nil {
		return nil, fmt.Errorf("placement: %w", err)
	}
	if len(stored.Tables) == 0 {
		return nil, errors.New("placement: has no track table")
	}
	p, tables := &Placement{Number: stored.Number, Base: stored.Base, Extra: min(stored.Extra, 1000)}, map[Digest]*Table{}
	for _, b := range stored.Tables {
		t, err := DecodeTable(b)
		if err != nil {
			return nil, fmt.Errorf("placement: %w", err)
		}
		if tables[t.digest] = t; p.Table == nil {
			p.Table = t
		}
	}
	aps := len(stored.APs)
	p.Shares, p.Unconfirmed, p.Planned = make([]*Share, aps), make([]bool, aps), make([]*Share, aps)
	for ap, err := range parallel.Map(aps, func(ap int) error { return p.set(ap, stored.APs[ap], tables) }) {
		if err != nil {
			return nil, fmt.Errorf("placement: access point %d: %w", ap, err)
		}
	}
	return p, nil
}

func (p *Placement) set(ap int, a storedAP, tables map[Digest]*Table) error {
	digest, err := TableOf(a.Share)
	if err != nil {
		return err
	}
	share, err := DecodeShare(a.Share, tables[digest])
	planned := share
	if err == nil && len(a.Planned) > 0 {
		planned, err = DecodeShare(a.Planned, p.Table)
	}
	if err != nil {
		return err
	}
	if planned.table.digest != p.Table.digest || !a.Unconfirmed && digest != p.Table.digest {
		return errors.New("share is on another track table")
	}
	p.Shares[ap], p.Unconfirmed[ap], p.Planned[ap] = share, a.Unconfirmed, planned
	return nil
}
