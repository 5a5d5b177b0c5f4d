package container

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// Common encryption (ISO 23001-7) leaves a picture's framing clear, and lists the clear and the encrypted stretches of
// each sample. So a fragment can be restated without its key: the parameter sets lengthen a clear stretch.

// KeyID names a content key.
type KeyID [16]byte

// AddKeys gives the keys, and after them those of more that they lack.
func AddKeys(keys []KeyID, more ...KeyID) []KeyID {
	keys = slices.Clip(keys)
	for _, key := range more {
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// keying says which key, IV and pattern samples are encrypted with. A tenc box has it for a track, and a
// sample group of the kind seig has the same bytes for a fragment. It is empty for a clear sample description.
type keying string

const protectedAt, ivBytesAt, keyIDAt = 2, 3, 4

func (k keying) isWhole() bool     { return len(k) >= keyIDAt+len(KeyID{}) }
func (k keying) isEncrypted() bool { return k != "" && k[protectedAt] != 0 }
func (k keying) key() KeyID        { return KeyID([]byte(k[keyIDAt:])) }

// protection is what a sample description says of its encryption. It is zero for a clear one.
type protection struct {
	scheme string
	keying keying
}

// unprotect gives a sample description as it was before it was encrypted. One that doesn't say stays as it is.
func unprotect(entry box) (box, protection) {
	const versionBytes = 4
	fixed := map[string]int{"encv": visualEntryBytes, "enca": soundEntryBytes}[entry.name]
	sinf := find(from(entry.body, fixed), "sinf")
	p := protection{string(fullBox(find(sinf, "schm")).take(4)), keying(from(find(sinf, "schi", "tenc"), versionBytes))}
	if fixed == 0 || !p.keying.isWhole() || find(sinf, "frma") == nil {
		return entry, protection{}
	}
	plain := box{name: string(find(sinf, "frma")), body: bytes.Clone(entry.body[:fixed])}
	boxes, _ := readBoxes(entry.body[fixed:]) // Some writers end them with four zeros.
	for _, x := range boxes {
		if x.name != "sinf" {
			plain.body = appendBox(plain.body, x.name, x.body)
		}
	}
	return plain, p
}

func (t track) isProtected() bool {
	return slices.ContainsFunc(t.protections, func(p protection) bool { return p.keying != "" })
}

// keyingOf gives that of a run's description.
func (t track) keyingOf(description uint64) keying {
	at := max(description, 1) - 1
	if at >= uint64(len(t.protections)) {
		return ""
	}
	return t.protections[at].keying
}

// Keys gives the IDs of the keys of the init section's tracks, if it has common encryption.
func (i Init) Keys() (keys []KeyID) {
	for _, id := range i.order {
		for _, p := range i.tracks[id].protections {
			if p.keying != "" {
				keys = append(keys, p.keying.key())
			}
		}
	}
	return keys
}

// Scheme gives that of its first track with common encryption, such as "cbcs".
func (i Init) Scheme() (scheme string) {
	for _, id := range i.order {
		for _, p := range i.tracks[id].protections {
			scheme = cmp.Or(scheme, p.scheme)
		}
	}
	return scheme
}

// encryption is what a track fragment says of its samples' encryption.
type encryption struct {
	keying keying
	// stated is set if the fragment has to say its keying, since the player's init section has another.
	stated bool
	// senc has each sample's IV and stretches, and saiz the size of each sample's part of that.
	senc, saiz []byte
	// stretches has, for each sample, its part of senc that lists them.
	stretches [][]byte
}

const (
	keyGroup = "seig"
	// ownFirstGroup is the number of the first group that a fragment describes itself.
	ownFirstGroup = 0x10001
	// A stretch is a count of clear bytes in 2 bytes, and one of encrypted bytes in 4.
	stretchBytes = 6
)

var errKeyChanges = errors.New("its key changes without a new init section")

// isEncryption reports a box of a track fragment that readEncryption takes in. A uuid box is an older twin of senc.
func isEncryption(x box) bool {
	return slices.Contains([]string{"senc", "saiz", "saio", "uuid"}, x.name) || isKeyGroup(x)
}

func isKeyGroup(x box) bool {
	return (x.name == "sbgp" || x.name == "sgpd") && string(fullBox(x.body).take(4)) == keyGroup
}

// readEncryption reads the boxes of a track fragment whose sample description has the given keying.
func readEncryption(boxes []box, described keying) (e encryption, err error) {
	e.keying = described
	for _, x := range boxes {
		switch {
		case x.name == "senc":
			e.senc = bytes.Clone(x.body)
		case x.name == "saiz":
			e.saiz = x.body
		case isKeyGroup(x) && x.name == "sgpd":
			e.keying = soleGroup(x.body)
		case isKeyGroup(x) && !isAllInFirstGroup(x.body):
			return e, errKeyChanges
		}
	}
	switch {
	case !e.keying.isWhole() || e.keying.isEncrypted() && e.keying.key() != described.key():
		return e, errKeyChanges
	case e.senc == nil && e.saiz != nil:
		return e, errors.New("its IVs are not in a senc box")
	case e.senc == nil:
		return e, nil
	}
	return e, e.readStretches()
}

// groupsIn gives the descriptions in an sgpd box, or nil if it is cut short or doesn't give their sizes.
func groupsIn(sgpd []byte) (groups []keying) {
	f := fullBox(sgpd)
	f.take(4) // its kind
	usualSize := f.next(4)
	if f.version > 1 {
		f.take(4) // the default group
	}
	for left := f.next(4); left > 0 && !f.short; left-- {
		size := usualSize
		if size == 0 {
			size = f.next(4)
		}
		groups = append(groups, keying(f.take(size)))
	}
	if f.short || f.version == 0 {
		return nil
	}
	return groups
}

// soleGroup gives the description in an sgpd box that has just one.
func soleGroup(sgpd []byte) keying {
	groups := groupsIn(sgpd)
	if fullBox(sgpd).version != 1 || len(groups) != 1 {
		return ""
	}
	return groups[0]
}

// namesOtherKey reports a track fragment that describes a key which is not the track's.
func (t track) namesOtherKey(traf []byte) bool {
	isOther := func(named keying) bool {
		isNamed := func(p protection) bool { return p.keying != "" && p.keying.key() == named.key() }
		return named.isWhole() && named.isEncrypted() && !slices.ContainsFunc(t.protections, isNamed)
	}
	return slices.ContainsFunc(all(traf, "sgpd"), func(sgpd []byte) bool {
		return isKeyGroup(box{name: "sgpd", body: sgpd}) && slices.ContainsFunc(groupsIn(sgpd), isOther)
	})
}

func isAllInFirstGroup(sbgp []byte) bool {
	f := fullBox(sbgp)
	f.take(4) // its kind
	entries := f.next(4)
	f.next(4) // the count of samples
	return f.version == 0 && entries == 1 && f.next(4) == ownFirstGroup
}

func (e *encryption) readStretches() error {
	const hasStretches = 2
	f := fullBox(e.senc)
	if f.flags&hasStretches == 0 {
		return nil
	}
	for left := f.next(4); left > 0 && !f.short; left-- {
		f.take(uint64(e.keying[ivBytesAt]))
		e.stretches = append(e.stretches, f.take(f.next(2)*stretchBytes))
	}
	if f.short {
		return errShortBox
	}
	return nil
}

// plainBytes gives how many of so many bytes, from an offset in a sample, come before the first encrypted one.
func (e *encryption) plainBytes(sample, at, size int) int {
	if !e.keying.isEncrypted() || sample >= len(e.stretches) {
		return size
	}
	end := 0
	for stretch := range slices.Chunk(e.stretches[sample], stretchBytes) {
		plainEnd, sealed := end+int(number(stretch[:2])), int(number(stretch[2:]))
		if end = plainEnd + sealed; sealed > 0 && end > at {
			return min(size, max(0, plainEnd-at))
		}
	}
	return size
}

// lengthen takes in that a sample has got so many more clear bytes, at an offset.
func (e *encryption) lengthen(sample, at, added int) error {
	if added == 0 || !e.keying.isEncrypted() && sample >= len(e.stretches) {
		return nil
	}
	var listed []byte
	if sample < len(e.stretches) {
		listed = e.stretches[sample]
	}
	left := int64(at)
	for stretch := range slices.Chunk(listed, stretchBytes) {
		plain := int64(number(stretch[:2]))
		if 0 <= left && left <= plain && plain+int64(added) <= math.MaxUint16 {
			binary.BigEndian.PutUint16(stretch, uint16(plain)+uint16(added))
			return nil
		}
		left -= plain + int64(number(stretch[2:]))
	}
	return errors.New("a key frame has no clear stretch that could take its parameter sets")
}

// blank overwrites the run's encrypted bytes with zeros, so that none passes for a message.
func (r run) blank() {
	data := fields{rest: r.data}
	for i, s := range r.samples[:min(len(r.samples), len(r.stretches))] {
		sample := fields{rest: data.take(s.size)}
		for stretch := range slices.Chunk(r.stretches[i], stretchBytes) {
			sample.take(number(stretch[:2]))
			clear(sample.take(number(stretch[2:])))
		}
	}
}

// boxes gives the encryption as a track fragment has it, at an offset in its moof box.
func (e *encryption) boxes(at, samples int) (out []byte) {
	if e.stated {
		const version1 = 1 << 24
		out = appendBox(out, "sbgp", words(nil, 0), []byte(keyGroup), words(nil, 1, uint64(samples), ownFirstGroup))
		out = appendBox(out, "sgpd", words(nil, version1), []byte(keyGroup), words(nil, uint64(len(e.keying)), 1), []byte(e.keying))
	}
	if e.saiz != nil {
		const saioBytes, sencHead = boxHead + 12, boxHead + 8
		out = appendBox(out, "saiz", e.saiz)
		out = appendBox(out, "saio", words(nil, 0, 1, uint64(at+len(out)+saioBytes+sencHead)))
	}
	if e.senc != nil {
		out = appendBox(out, "senc", e.senc)
	}
	return out
}
