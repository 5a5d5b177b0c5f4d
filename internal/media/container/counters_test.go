package container

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// carried gives the units and tables of each PID, without a table that only repeats the one before.
func carried(b []byte) map[uint16][][]byte {
	units := map[uint16][][]byte{}
	for raw := range slices.Chunk(b, tsPacket) {
		p := packet(raw)
		own := units[p.stream()]
		if p.startsUnit() || len(own) == 0 {
			own = append(own, nil)
		}
		own[len(own)-1] = append(own[len(own)-1], p.payload()...)
		units[p.stream()] = own
	}
	units[0] = slices.CompactFunc(units[0], bytes.Equal)
	return units
}

// madeUpSegment has a table, and units of any size on two PIDs. sent has some packets twice.
func madeUpSegment(dice *rand.Rand) (b, sent []byte) {
	counts := map[byte]byte{0: byte(dice.Uint32()), 1: byte(dice.Uint32()), 2: byte(dice.Uint32())}
	for n := range 4 + dice.IntN(40) {
		pid := byte(n % 3)
		unit := append([]byte{0, 0, 1, 0xe0, 0, 0, 0x80, 0x80, 5}, make([]byte, 7+dice.IntN(1<<dice.IntN(10)))...)
		for i := 9; i < len(unit); i++ {
			unit[i] = byte(dice.Uint32())
		}
		if pid == 0 {
			unit = []byte{0, 0, 0xb0, 13}
		}
		starts, clock := byte(0x40), []byte{0x10, 1, 2, 3, 4, 5, 6}
		for len(unit) > 0 {
			counts[pid]++
			size := min(len(unit), tsPayload-len(clock)-min(len(clock), 1))
			p := appendPacket(nil, []byte{tsSync, starts, pid, 0x10 | counts[pid]%countsWrap}, clock, unit[:size])
			b, sent = append(b, p...), append(sent, bytes.Repeat(p, 1+dice.IntN(10)/9)...)
			unit, starts, clock = unit[size:], 0, nil
		}
	}
	return b, sent
}

func TestASplicedSegmentRunsOnFromOneAndIntoAnotherAndCarriesTheSame(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		before, _ := madeUpSegment(dice)
		b, sent := madeUpSegment(dice)
		after, _ := madeUpSegment(dice)
		to := Ends{First: ReadEnds(before).Next, Next: ReadEnds(after).First}
		spliced := Splice(sent, to)
		require.NoError(t, checkSync(spliced))
		require.Equal(t, carried(b), carried(spliced))
		latest := map[uint16]byte{}
		for raw := range slices.Chunk(slices.Concat(before, spliced, after), tsPacket) {
			p := packet(raw)
			last, known := latest[p.stream()]
			require.True(t, !known || p.count() == (last+1)%countsWrap)
			latest[p.stream()] = p.count()
		}
		require.Equal(t, b, Splice(b, Ends{}))

		for range 20 { // A publisher's chunk may be malformed.
			sent[dice.IntN(len(sent))] = byte(dice.Uint32())
		}
		require.Zero(t, len(Splice(sent, to))%tsPacket)
	}
}
