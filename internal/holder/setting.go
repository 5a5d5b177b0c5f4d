package holder

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/placement"
)

// format is that of the saved state. Its tables are deflated, since several copies of it are in memory
// while it is saved. Format 1 had them as they are stored.
const format = 2

// The tiers of a setting, in the order in which they are filled.
const (
	pending = iota
	active
	ahead
	tiers
)

// setting is an order with its shares decoded. It is what the disk saves, and never changes.
type setting struct {
	seq              Seq
	record           placement.Record
	parts            [tiers]part
	pendingPlacement placement.Digest
	urgent           bool
}

// part has a nil share where there is none.
type part struct {
	share *placement.Share
	feeds []Feeds
}

func (p part) digest() placement.Digest {
	if p.share == nil {
		return placement.Digest{}
	}
	return p.share.Digest()
}

// feedsOf gives the feeds of one of the share's lanes.
func (p part) feedsOf(lane int32) *Feeds { return &p.feeds[p.share.ReachOf(lane)] }

func (o *Order) parts() [tiers]*Part { return [tiers]*Part{&o.Pending, &o.Active, &o.Ahead} }

func (s *setting) tables() (tables []*placement.Table) {
	for _, p := range s.parts {
		if p.share != nil && findTable(tables, p.share.Table().Digest()) == nil {
			tables = append(tables, p.share.Table())
		}
	}
	return tables
}

func findTable(tables []*placement.Table, digest placement.Digest) *placement.Table {
	if i := slices.IndexFunc(tables, func(t *placement.Table) bool { return t.Digest() == digest }); i >= 0 {
		return tables[i]
	}
	return nil
}

// errLeftOut means that an order was made for an earlier report, and lacks a share.
var errLeftOut = errors.New("the order leaves out a share that this access point no longer has")

// apply gives the setting that an order leads to. It takes the shares that the order leaves out,
// and tables, from s.
func (s *setting) apply(o *Order, tables []*placement.Table) (*setting, error) {
	next := &setting{seq: o.Seq, record: o.Record, pendingPlacement: o.PendingPlacement, urgent: o.Urgent}
	tables = append(s.tables(), tables...)
	for tier, p := range o.parts() {
		var err error
		if tier == active && o.Record.Number.Less(s.record.Number) {
			// A tablet brought newer news than this origin node has, or the origin was restored.
			next.record, next.parts[active] = s.record, s.parts[active]
		} else if next.parts[tier], err = s.resolve(p, tables); err != nil {
			return nil, err
		}
	}
	return next, nil
}

func (s *setting) resolve(p *Part, tables []*placement.Table) (part, error) {
	if p.Digest == (placement.Digest{}) {
		return part{}, nil
	}
	if i := slices.IndexFunc(s.parts[:], func(have part) bool { return have.digest() == p.Digest }); i >= 0 {
		return s.parts[i], nil
	}
	if len(p.Share) == 0 {
		return part{}, errLeftOut
	}
	table, err := placement.TableOf(p.Share)
	if err != nil {
		return part{}, err
	}
	share, err := placement.DecodeShare(p.Share, findTable(tables, table))
	if err != nil {
		return part{}, err
	}
	if share.Digest() != p.Digest || len(p.Feeds) != len(share.Reach()) {
		return part{}, fmt.Errorf("share %s doesn't match its digest or its feeds", p.Digest)
	}
	return part{share, p.Feeds}, nil
}

type savedState struct {
	_      struct{} `cbor:",toarray"`
	Order  Order
	Tables [][]byte
}

func (s *setting) encode() []byte {
	saved := savedState{Order: Order{Seq: s.seq, Record: s.record, PendingPlacement: s.pendingPlacement, Urgent: s.urgent}}
	for tier, p := range saved.Order.parts() {
		if have := s.parts[tier]; have.share != nil {
			*p = Part{Digest: have.digest(), Share: have.share.Encode(), Feeds: have.feeds}
		}
	}
	// The buffer has its size from the start, since growing it would copy the tables again and again.
	const orderBytes = 64 << 10 // more than three shares and their feeds usually take
	size := orderBytes
	for _, t := range s.tables() {
		deflated := t.Deflated()
		saved.Tables, size = append(saved.Tables, deflated), size+len(deflated)
	}
	b := bytes.NewBuffer(append(make([]byte, 0, size), format))
	_ = cbor.MarshalToBuffer(saved, b) // these types always encode
	return b.Bytes()
}

func decodeSetting(b []byte) (*setting, error) {
	if len(b) == 0 {
		return &setting{}, nil
	}
	readTable := placement.InflateTable
	switch b[0] {
	case format:
	case 1:
		readTable = placement.DecodeLeanTable
	default:
		return nil, fmt.Errorf("it has format %d, and this build reads up to format %d", b[0], format)
	}
	var saved savedState
	if err := cbor.Unmarshal(b[1:], &saved); err != nil {
		return nil, err
	}
	tables := make([]*placement.Table, len(saved.Tables))
	for i, encoded := range saved.Tables {
		var err error
		if tables[i], err = readTable(encoded); err != nil {
			return nil, err
		}
	}
	return new(setting).apply(&saved.Order, tables)
}
