package withhold

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/withheld"
)

// A file is a sequence of CBOR byte strings, each a record in CBOR and its CRC-32. The first has the
// holder's state. A start offers the others to an empty list, in order.
type record struct {
	State *state `cbor:"1,keyasint,omitempty"`
	// Bytes says how much was written along with the State.
	Bytes int             `cbor:"4,keyasint,omitempty"`
	Parts originapi.Parts `cbor:"2,keyasint,omitempty"`
	// Assumed are the parts that nobody signed.
	Assumed []*withheld.Part `cbor:"3,keyasint,omitempty"`
}

func (r record) encode() []byte {
	body := encode(r)
	return encode(binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)))
}

func (r *record) decode(packed []byte) error {
	end := len(packed) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(packed[end:]) != crc32.ChecksumIEEE(packed[:end]) {
		return errors.New("a record fails its checksum")
	}
	return wire.CBOR.Unmarshal(packed[:end], r)
}

func recordOf(parts []*withheld.Part) []byte {
	if len(parts) == 0 {
		return nil
	}
	var r record
	for _, p := range parts {
		if p.Signed == nil {
			r.Assumed = append(r.Assumed, p)
		} else {
			r.Parts = append(r.Parts, p.Signed)
		}
	}
	return r.encode()
}

// content gives a whole file. The caller holds taking.
func (h *Holder) content() []byte {
	if h.config.Dir == "" {
		return nil
	}
	earlier, chain, later := h.list.Parts()
	var content []byte
	for _, p := range earlier {
		content = append(content, recordOf([]*withheld.Part{p})...)
	}
	content = slices.Concat(content, recordOf(chain), recordOf(later))
	return append(record{State: &h.state, Bytes: len(content)}.encode(), content...)
}

// load takes in every copy that is sound, since a crash may have come between two writes. It gives what has made the list lost.
func (h *Holder) load() (damage error) {
	var sound [][]byte
	copies, isBehind := h.files.read()
	for _, c := range copies {
		err := c.err
		if err == nil && (len(sound) == 0 || !bytes.Equal(c.content, sound[0])) {
			err = h.replay(c.content, len(sound) == 0)
		}
		if err == nil {
			sound = append(sound, c.content)
		} else if !errors.Is(err, fs.ErrNotExist) {
			damage = errors.Join(damage, fmt.Errorf("%s: %w", c.path, err))
		}
	}
	isNew := len(sound) == 0 && damage == nil
	switch {
	case isNew:
		damage = h.loadEarlierRelease()
	case len(sound) > 0:
		damage = nil
	}
	if isBehind {
		damage = errors.Join(damage, errBehind)
	}
	h.state.Lost, h.wasSaved = h.state.Lost || damage != nil, h.wasSaved || len(sound) > 0
	if damage == nil && len(sound) == 2 && len(copies) == 2 && bytes.Equal(sound[0], sound[1]) {
		h.files.resume(sound[0], h.list.Version())
	} else {
		h.files.begin(h.content(), h.list.Version(), !isNew || damage != nil || h.wasSaved)
	}
	return damage
}

// replay changes nothing if the content is damaged, or signed with other keys.
func (h *Holder) replay(content []byte, isNewest bool) error {
	packed, err := wire.Sequence[[]byte](content)
	if err != nil {
		return err
	}
	records, offers := make([]record, len(packed)), make([][]*withheld.Part, len(packed))
	for i := range packed {
		err = records[i].decode(packed[i])
		if err == nil {
			offers[i], err = Verify(h.config.Bundle.WithRetired(), records[i].Parts)
		}
		if err != nil {
			return err
		}
	}
	if len(records) == 0 || records[0].State == nil || len(content) < len(encode(packed[0]))+records[0].Bytes {
		return errors.New("it is cut short")
	}
	if isNewest {
		h.state = *records[0].State
		h.list.Keep(h.state.Cluster)
	}
	for i, offer := range offers {
		for _, assumed := range records[i].Assumed {
			h.assume(assumed.To.Era, assumed.Entries)
		}
		change, _ := h.list.Consider(offer, keysOf(h.config.Bundle)) // An older copy may be of the cluster that it has left.
		h.list.Apply(change)
	}
	return nil
}
