package index

import (
	"encoding/binary"
	"sync"
	"testing"

	"velmora.example/roadside.git/internal/media/title"
)

const hintsPerPack = 1000

func hintsOfPack(pack uint64) (hints []Hint) {
	for slot := range uint32(hintsPerPack) {
		hash := title.Sum(binary.BigEndian.AppendUint64(nil, pack<<32|uint64(slot)))
		hints = append(hints, Hint{Hash: hash, Place: Place{Pack: pack, Slot: slot}})
	}
	return hints
}

// filled gives an index to which several writers have added packs at once.
func filled(t testing.TB, packs uint64) *Index {
	x, err := Open("")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(x.Close)
	const writers = 4
	var writing sync.WaitGroup
	for first := range uint64(writers) {
		writing.Go(func() {
			for pack := first; pack < packs; pack += writers {
				if err := x.Add(pack, 1, func() []Hint { return hintsOfPack(pack) }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writing.Wait()
	x.filling.Wait()
	return x
}

func TestAFilterThatIsMadeBesideWritersHasEveryHint(t *testing.T) {
	const packs = 2 * leastRoom / hintsPerPack
	x := filled(t, packs)
	for pack := range uint64(packs) {
		hints := hintsOfPack(pack)
		for _, hint := range hints {
			if !x.sieve.filter().mayHave(hint.Hash) {
				t.Fatalf("the filter rules out the object in %+v", hint.Place)
			}
		}
	}
	passed := 0
	var asked []title.Hash
	for _, hint := range hintsOfPack(packs) {
		asked = append(asked, hint.Hash)
		if x.sieve.filter().mayHave(hint.Hash) {
			passed++
		}
	}
	if passed > hintsPerPack/20 {
		t.Errorf("the filter lets %d of %d new objects through", passed, hintsPerPack)
	}
	stored := hintsOfPack(0)[7]
	skipped, places, err := x.FindFirst(append(asked, stored.Hash))
	if err != nil || skipped != len(asked) || len(places) != 1 || places[0] != stored.Place {
		t.Errorf("after %d new objects, FindFirst skips %d and gives %v, %v", len(asked), skipped, places, err)
	}
}

func TestHintsThatComeDuringAFillingAreInBothFilters(t *testing.T) {
	var s sieve
	for round := range uint64(2) {
		if s.grow(4*leastRoom) == nil {
			t.Fatal("no new filter is due")
		}
		hint := hintsOfPack(round)[0]
		s.add([]Hint{hint})
		before := s.filter()
		s.install(0)
		if !before.mayHave(hint.Hash) || !s.filter().mayHave(hint.Hash) {
			t.Fatalf("filling %d has lost a hint", round)
		}
	}
}

func BenchmarkNewObjects(b *testing.B) {
	const packs = 2000
	x := filled(b, packs)
	var asked []title.Hash
	for pack := range uint64(100) {
		for _, hint := range hintsOfPack(packs + pack) {
			asked = append(asked, hint.Hash)
		}
	}
	for b.Loop() {
		if skipped, _, err := x.FindFirst(asked); err != nil || skipped != len(asked) {
			b.Fatal(skipped, err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(asked)), "ns/object")
}
