package holder

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

// The saved state is a byte for its format, and then:
const (
	plainTables    = 1 // a savedTables
	deflatedTables = 2 // the same, with each table deflated
	format         = 3 // an Order, and the list of each of its shares
)

// savedOrders reads lists of any length. Its options are valid.
var savedOrders, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32}.DecMode()

type savedTables struct {
	_      struct{} `cbor:",toarray"`
	Order  duty.Order
	Tables [][]byte
}

func (s *setting) encode() []byte {
	order := duty.Order{Seq: s.seq, Record: s.record, PendingPlacement: s.pendingPlacement, Urgent: s.urgent, Pressed: s.pressed}
	order.Losses = &duty.Losses{Unknown: true} // Should aa21c153 be put back, it too deletes nothing until it is told.
	for tier, p := range partsOf(&order) {
		if have := s.parts[tier]; have.share != nil {
			*p = duty.Part{Digest: have.digest(), Feeds: have.feeds}
		}
	}
	// The buffer has its size from the start, since growing it would copy the lists again and again.
	const orderBytes = 64 << 10 // more than three shares' feeds usually take
	size := orderBytes
	for _, l := range s.lists() {
		size += l.StoredBytes()
	}
	buffer := bytes.NewBuffer(append(make([]byte, 0, size), format))
	_ = cbor.MarshalToBuffer(order, buffer) // these types always encode
	b := buffer.Bytes()
	for _, l := range s.lists() {
		b = l.Append(b)
	}
	return b
}

func decodeSetting(b []byte) (*setting, error) {
	switch {
	case len(b) == 0:
		return &setting{}, nil
	case b[0] == plainTables, b[0] == deflatedTables:
		return decodeWithTables(b[1:], b[0] == deflatedTables)
	case b[0] != format:
		return nil, fmt.Errorf("it has format %d, and this build reads up to format %d", b[0], format)
	}
	var order duty.Order
	rest, err := savedOrders.UnmarshalFirst(b[1:], &order)
	if err != nil {
		return nil, err
	}
	var lists []*placement.List
	for len(rest) > 0 {
		var l *placement.List
		l, rest, err = placement.DecodeList(rest)
		if err != nil {
			return nil, err
		}
		lists = append(lists, l)
	}
	return new(setting).apply(&order, lists)
}

func decodeWithTables(b []byte, deflated bool) (*setting, error) {
	var saved savedTables
	err := cbor.Unmarshal(b, &saved)
	if err != nil {
		return nil, err
	}
	var lists []*placement.List
	for _, stored := range saved.Tables {
		if deflated {
			stored, err = io.ReadAll(flate.NewReader(bytes.NewReader(stored)))
			if err != nil {
				return nil, fmt.Errorf("track table: %w", err)
			}
		}
		table, err := placement.OpenTableFile(bytes.NewReader(stored), int64(len(stored)))
		if err != nil {
			return nil, err
		}
		more, err := table.Lists(new(setting).lacks(&saved.Order)...)
		if err != nil {
			return nil, err
		}
		lists = slices.Concat(lists, more)
	}
	return new(setting).apply(&saved.Order, lists)
}
