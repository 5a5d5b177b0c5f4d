package guide

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
)

// The sizes of the parts in CBOR, for a city of thousands of access points.
const (
	askFixedBytes, answerFixedBytes = 80, 112
	apBytes, hopBytes, wordBytes    = 3, 14, 9
	entryBytes                      = len(flow.Entry{}) + 1
	digestBytes                     = len(placement.Digest{}) + 2
)

// Bytes is about the size of an Ask on the wire.
func (a *Ask) Bytes() int {
	bytes := askFixedBytes + wordBytes*len(a.Tracks) + listBytes(a.Route)
	if len(a.Earlier) > 0 {
		bytes += len("Earlier") + listBytes(a.Earlier)
	}
	for _, kept := range a.Kept {
		bytes += listBytes(kept)
	}
	return bytes
}

func listBytes(aps []int32) int {
	bytes := 1
	for _, ap := range aps {
		bytes += numberBytes(uint64(max(ap, 0)))
	}
	return bytes
}

// Bytes is about the size of an Answer on the wire.
func (a *Answer) Bytes() int {
	bytes := answerFixedBytes + hopBytes*len(a.Likely) + len(a.Density) + len(a.Audience)
	for i := range a.Ways {
		w := &a.Ways[i]
		bytes += entryBytes*len(w.Loads) + hopBytes*len(w.New)
		for _, bits := range w.Copies {
			bytes += numberBytes(bits)
		}
	}
	for _, proof := range a.Proofs {
		bytes += apBytes + digestBytes*len(proof.Path)
	}
	return bytes
}

func numberBytes(n uint64) int {
	switch {
	case n < 24:
		return 1
	case n < 1<<8:
		return 2
	case n < 1<<16:
		return 3
	case n < 1<<32:
		return 5
	}
	return wordBytes
}

// MaxAnswerBytes bounds the encoding of the answer to an Ask that has passed Check.
func (a *Ask) MaxAnswerBytes() int64 {
	// These leave room for any fleet, and for fields that a later origin adds.
	const spare, sparePerHop = 32 << 10, 128
	ways, hops := a.shape()
	sets := len(a.Tracks) * chunk.Words(a.Count) * wordBytes
	return int64(spare + len(a.Tracks)*Blocks(a.Count) + ways*hops*(sparePerHop+sets))
}
