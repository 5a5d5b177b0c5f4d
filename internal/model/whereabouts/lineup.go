package whereabouts

import (
	"crypto/sha256"
	"encoding/binary"

	"velmora.example/roadside.git/internal/model/placement"
)

// Lineup names which access points hold a part of which lanes, and their singles. A change of titles keeps
// that, and moves a cut-off by a level at most. So a map of holders stays a good forecast while its lineup stands.
func Lineup(p *placement.Placement) placement.Digest {
	hash := sha256.New()
	b := binary.BigEndian.AppendUint32(nil, uint32(p.Table.Lanes()))
	hash.Write(b)
	for ap, share := range p.Shares {
		if p.Unconfirmed[ap] {
			share = p.Table.Empty()
		}
		b = binary.BigEndian.AppendUint32(b[:0], uint32(len(share.Cuts())))
		for _, c := range share.Cuts() {
			b = binary.BigEndian.AppendUint32(b, uint32(c.Lane()))
		}
		for _, id := range share.Singles() {
			b = append(b, keyOf(id)...)
		}
		hash.Write(b)
	}
	return placement.Digest(hash.Sum(nil))
}

// MoveTo makes an encoded map one for another table with the same lineup. A Map that has taken it over goes on as it was.
func MoveTo(table placement.Digest, encoded []byte) { copy(encoded, table[:]) }
