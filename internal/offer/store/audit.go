package store

import (
	"math/rand/v2"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/disk"
)

// Audit counts the copies that a closed store's index lists but that are not whole. Unlike Open,
// which would drop them first, it changes nothing.
func Audit(fs disk.FS) (damaged int, err error) {
	s, _, err := load(fs)
	if err != nil {
		return 0, err
	}
	for _, id := range s.Copies() {
		if s.Verify(id) != nil {
			damaged++
		}
	}
	return damaged, s.Close()
}

// Corrupt changes one byte in each of n random copies, as a failing disk would, and returns
// them. It is for drills. Another process may have the store open.
func Corrupt(fs disk.FS, n int, rng *rand.Rand) ([]chunk.ID, error) {
	s, _, err := load(fs)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	ids := s.Copies()
	rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	ids = ids[:min(n, len(ids))]
	for _, id := range ids {
		e := s.find(id)
		b, off := []byte{0}, rng.Int64N(int64(e.size))
		if err := transfer(s.data.ReadAt, e.extents(), b, off); err != nil {
			return nil, err
		}
		b[0] ^= 1 << rng.IntN(8)
		if err := transfer(s.data.WriteAt, e.extents(), b, off); err != nil {
			return nil, err
		}
	}
	return ids, s.data.Sync()
}
