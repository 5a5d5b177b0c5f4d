package sim

import (
	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/model/guide"
)

// guideRate is the guides a second that an origin answered at its best on three machines of
// 8 cores, beside 48,000 agents. journal/overload.md has the run.
const guideRate = 17_000

// losesGuide reports whether the origin sheds a question. As on its links, all lose alike, going by
// what was asked in the last step.
func (s *station) losesGuide(k *worker, now float64, ask *guide.Ask) bool {
	dice := draw.Seed(ask.Seed).Item(int(s.ap)).Item(int(now * 1000))
	if dice.Share() >= k.shared.guides.factor {
		k.used.guides.count(1, 0)
		return true
	}
	k.used.guides.count(1, 1)
	return false
}
