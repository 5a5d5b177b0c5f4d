package guide

import (
	"encoding/binary"
	"math"
)

// The first bytes of CBOR items.
const (
	cborNumber, cborNegative = 0 << 5, 1 << 5
	cborBytes, cborArray     = 2 << 5, 4 << 5
	cborFloat32              = 7<<5 | 26
)

// MarshalCBOR encodes a way as the library would by its fields. Ways are nearly all of an answer, and
// reflection over their thousands of numbers took a third of its time.
func (w *Way) MarshalCBOR() ([]byte, error) {
	b := make([]byte, 0, w.bytes()*9/8)
	b = appendHead(b, cborArray, 3)
	b = appendHead(b, cborArray, uint64(len(w.Loads)))
	for i := range w.Loads {
		b = appendHead(b, cborBytes, uint64(len(w.Loads[i])))
		b = append(b, w.Loads[i][:]...)
	}
	b = appendHead(b, cborArray, uint64(len(w.New)))
	for _, hop := range w.New {
		b = appendHead(b, cborArray, 3)
		if hop.To < 0 {
			b = appendHead(b, cborNegative, uint64(^hop.To))
		} else {
			b = appendHead(b, cborNumber, uint64(hop.To))
		}
		b = binary.BigEndian.AppendUint32(append(b, cborFloat32), math.Float32bits(hop.Stay))
		b = binary.BigEndian.AppendUint32(append(b, cborFloat32), math.Float32bits(hop.Hop))
	}
	b = appendHead(b, cborArray, uint64(len(w.Copies)))
	for _, word := range w.Copies {
		b = appendHead(b, cborNumber, word)
	}
	return b, nil
}

func appendHead(b []byte, kind byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(b, kind|byte(n))
	case n < 1<<8:
		return append(b, kind|24, byte(n))
	case n < 1<<16:
		return binary.BigEndian.AppendUint16(append(b, kind|25), uint16(n))
	case n < 1<<32:
		return binary.BigEndian.AppendUint32(append(b, kind|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, kind|27), n)
}
