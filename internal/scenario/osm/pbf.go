package osm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zlib"
	"google.golang.org/protobuf/encoding/protowire"
)

// The format is described in OSM-binary's fileformat.proto and osmformat.proto. It is decoded here
// because paulmach/osm needs zlib's C headers wherever cgo is on, and Go alone must build roadside.

const (
	headerBlob   = "OSMHeader"
	dataBlob     = "OSMData"
	maxBlobBytes = 32 << 20 // the format's limit
)

// Field numbers, by message.
const (
	frameType, frameSize                                            = 1, 3
	blobRaw, blobZlib                                               = 1, 3
	headerRequired                                                  = 4
	blockStrings, blockGroup, blockStep, blockLatBase, blockLonBase = 1, 2, 17, 19, 20
	stringsEntry                                                    = 1
	groupNode, groupDense, groupWay                                 = 1, 2, 3
	nodeID, nodeLat, nodeLon                                        = 1, 8, 9 // in plain and dense nodes alike
	wayID, wayKeys, wayValues, wayNodes, wayLats, wayLons           = 1, 2, 3, 8, 9, 10
)

var errDamaged = errors.New("the PBF file is damaged")

func readPBF(r io.Reader, visit Visitor) error {
	for {
		var headerSize uint32
		if err := binary.Read(r, binary.BigEndian, &headerSize); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("the PBF file is cut short: %w", err)
		}
		frame, err := readMessage(r, uint64(headerSize))
		if err != nil {
			return err
		}
		blob, err := readMessage(r, frame.number(frameSize, 0))
		if err != nil {
			return err
		}
		content, err := unpack(blob)
		if err != nil {
			return err
		}
		switch string(frame.bytes(frameType)) {
		case headerBlob:
			err = checkFeatures(content)
		case dataBlob:
			err = readBlock(content, visit)
		}
		if err != nil {
			return err
		}
	}
}

func readMessage(r io.Reader, size uint64) (message, error) {
	if size > maxBlobBytes {
		return nil, errDamaged
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, fmt.Errorf("the PBF file is cut short: %w", err)
	}
	return parse(data)
}

func unpack(blob message) (message, error) {
	if raw := blob.bytes(blobRaw); raw != nil {
		return parse(raw)
	}
	packed := blob.bytes(blobZlib)
	if packed == nil {
		return nil, errors.New("the PBF file is compressed with something other than zlib")
	}
	r, err := zlib.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	data, err := io.ReadAll(io.LimitReader(r, maxBlobBytes+1))
	if err != nil || len(data) > maxBlobBytes {
		return nil, errDamaged
	}
	return parse(data)
}

func checkFeatures(header message) error {
	for _, feature := range header.all(headerRequired) {
		if name := string(feature); name != "OsmSchema-V0.6" && name != "DenseNodes" {
			return fmt.Errorf("the PBF file needs the feature %.60q, which is not supported", name)
		}
	}
	return nil
}

// block is what the groups of one data blob share.
type block struct {
	strings                [][]byte
	step, latBase, lonBase int64 // in billionths of a degree
	visit                  Visitor
}

func readBlock(content message, visit Visitor) error {
	stringTable, err := parse(content.bytes(blockStrings))
	if err != nil {
		return err
	}
	b := block{
		strings: stringTable.all(stringsEntry), visit: visit, step: int64(content.number(blockStep, 100)),
		latBase: int64(content.number(blockLatBase, 0)), lonBase: int64(content.number(blockLonBase, 0)),
	}
	return content.each(blockGroup, func(group message) error {
		return errors.Join(group.each(groupNode, b.nodes), group.each(groupDense, b.nodes), group.each(groupWay, b.way))
	})
}

// nodes reads dense nodes, or one plain node, which looks like a dense list of one.
func (b block) nodes(m message) error {
	return b.place(m.deltas(nodeID), m.deltas(nodeLat), m.deltas(nodeLon))
}

func (b block) place(ids, lats, lons []int64) error {
	if len(lats) != len(ids) || len(lons) != len(ids) {
		return errDamaged
	}
	for i, id := range ids {
		visitNode(b.visit, id, float64(b.lonBase+b.step*lons[i])/1e9, float64(b.latBase+b.step*lats[i])/1e9)
	}
	return nil
}

func (b block) way(m message) error {
	keys, values := m.numbers(wayKeys), m.numbers(wayValues)
	if len(keys) != len(values) {
		return errDamaged
	}
	way := Way{ID: int64(m.number(wayID, 0)), Nodes: m.deltas(wayNodes), Tags: make(map[string]string, len(keys))}
	for i, key := range keys {
		if max(key, values[i]) >= uint64(len(b.strings)) {
			return errDamaged
		}
		way.Tags[string(b.strings[key])] = string(b.strings[values[i]])
	}
	b.visit.Way(way)
	if lats := m.deltas(wayLats); lats != nil { // A file with "locations on ways" has no nodes but these.
		return b.place(way.Nodes, lats, m.deltas(wayLons))
	}
	return nil
}

// message is the fields of a protocol buffer.
type message []field

// A field's data is its bytes, or its number as a varint, so that packed and single numbers read alike.
type field struct {
	number protowire.Number
	data   []byte
}

func parse(data []byte) (m message, err error) {
	for len(data) > 0 {
		number, kind, length := protowire.ConsumeField(data)
		if length < 0 {
			return nil, errDamaged
		}
		_, _, tagLength := protowire.ConsumeTag(data)
		value := data[tagLength:length]
		if kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		m, data = append(m, field{number, value}), data[length:]
	}
	return m, nil
}

func (m message) all(number protowire.Number) (found [][]byte) {
	for _, f := range m {
		if f.number == number {
			found = append(found, f.data)
		}
	}
	return found
}

func (m message) bytes(number protowire.Number) []byte {
	if found := m.all(number); len(found) > 0 {
		return found[len(found)-1]
	}
	return nil
}

func (m message) each(number protowire.Number, read func(message) error) error {
	for _, data := range m.all(number) {
		inner, err := parse(data)
		if err != nil {
			return err
		}
		if err := read(inner); err != nil {
			return err
		}
	}
	return nil
}

func (m message) numbers(number protowire.Number) (values []uint64) {
	for _, data := range m.all(number) {
		for value, length := protowire.ConsumeVarint(data); length > 0; value, length = protowire.ConsumeVarint(data) {
			values, data = append(values, value), data[length:]
		}
	}
	return values
}

func (m message) number(number protowire.Number, otherwise uint64) uint64 {
	if values := m.numbers(number); len(values) > 0 {
		return values[len(values)-1]
	}
	return otherwise
}

// deltas reads signed numbers, each stored as its difference from the one before.
func (m message) deltas(number protowire.Number) (values []int64) {
	var sum int64
	for _, delta := range m.numbers(number) {
		sum += protowire.DecodeZigZag(delta)
		values = append(values, sum)
	}
	return values
}
