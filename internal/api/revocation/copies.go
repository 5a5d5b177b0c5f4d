package revocation

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
)

// copies are a ledger's two files, since an access point that can read neither lets nobody in. Each is
// a sequence of CBOR byte strings, one for each part, through fleetapi.Pack, which adds a checksum.
// One is written after the other, so a power cut or a full disk tears at most one.
type copies struct {
	paths []string
	// mark is the path of the file that says that they are behind, and marked whether it is there.
	mark   string
	marked bool
	// stale is set while the files are not both what the ledger has, so that nothing may be added to them.
	stale bool
}

func copiesAt(path string) copies {
	if path == "" {
		return copies{}
	}
	return copies{paths: []string{path, path + ".copy"}, mark: path + ".behind"}
}

// read gives the parts in the newest copy that is sound, and the damage that it found.
func (c *copies) read(bundle *trust.Bundle) (newest []*part, damage error) {
	var sound [][]byte
	for _, path := range c.paths {
		content, err := diskcall.ReadRequired(path)
		if err == nil && len(sound) > 0 && bytes.Equal(content, sound[0]) {
			c.stale = !isSequence(content)
			return newest, nil
		}
		var parts []*part
		if err == nil {
			parts, err = decode(bundle, content)
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			damage = errors.Join(damage, fmt.Errorf("%s: %w", path, err))
		case newest == nil || lastVersion(newest).Less(lastVersion(parts)):
			newest, sound = parts, append(sound, content)
		}
	}
	c.stale = newest != nil
	return newest, damage
}

var errBehind = errors.New("the disk refused some revocations, which the saved list lacks")

// markBehind notes that the files lack revocations that are in force. The mark is an empty file, which a full disk takes too.
func (c *copies) markBehind() {
	c.marked = durable.WriteFile(c.mark, nil, 0o600) == nil || c.marked
}

func (c *copies) unmarkBehind() {
	c.marked = c.marked && os.Remove(c.mark) != nil
}

func (c *copies) areBehind() bool {
	_, err := os.Stat(c.mark)
	c.marked = err == nil
	return c.marked
}

// isSequence tells this format from the earlier ones, by the kind of its first CBOR item.
func isSequence(content []byte) bool {
	const kindShift, byteString = 5, 2
	return len(content) > 0 && content[0]>>kindShift == byteString
}

func decode(bundle *trust.Bundle, content []byte) (parts []*part, err error) {
	records := [][]byte{content} // An access point used to keep one packed list.
	var notice trust.Signed      // A tablet used to keep one notice.
	if isSequence(content) {
		records, err = wire.Sequence[[]byte](content)
	} else if wire.CBOR.Unmarshal(content, &notice) == nil {
		records[0], err = fleetapi.Pack(trust.RevocationList{Notice: notice})
	}
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		p, err := decodePart(bundle, record)
		if err != nil {
			return nil, err
		}
		parts = append(parts, p)
	}
	return parts, nil
}

func decodePart(bundle *trust.Bundle, record []byte) (*part, error) {
	var list trust.RevocationList
	err := fleetapi.Unpack(record, &list)
	if err != nil {
		return nil, err
	}
	p, err := open(bundle, &list)
	if err == nil && len(p.list.Only) < len(list.Only) { // It is from before lists were sealed, and has more than its notice.
		p.list, p.signer = &list, 0
	}
	return p, err
}

func encode(parts []*part) (content []byte, err error) {
	for _, p := range parts {
		packed, err := fleetapi.Pack(p.list)
		if err != nil {
			return nil, err
		}
		record, err := wire.CBOR.Marshal(packed)
		if err != nil {
			return nil, err
		}
		content = append(content, record...)
	}
	return content, nil
}

func (c *copies) add(parts []*part) error {
	if len(parts) == 0 {
		return nil
	}
	return c.write(parts, durable.Append)
}

func (c *copies) replace(parts []*part) error {
	return c.write(parts, func(path string, content []byte) error { return durable.WriteFile(path, content, 0o600) })
}

// write stops at the first failure, which may have torn that copy.
func (c *copies) write(parts []*part, write func(path string, content []byte) error) error {
	c.stale = true
	content, err := encode(parts)
	for _, path := range c.paths {
		if err == nil {
			err = write(path, content)
		}
	}
	c.stale = err != nil
	return err
}
