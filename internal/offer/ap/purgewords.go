package ap

import (
	"sync"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/purge"
	"velmora.example/roadside.git/internal/media/title"
)

// mostPurgeWords is twice a city's catalogue.
const mostPurgeWords = 16_000

// A signedVersion is a version of a title that a look-up named, with the look-up's era and time.
type signedVersion struct {
	title   purge.Mark
	version uint64
	era     uint32
	at      int64
}

func versionIn(l originapi.Lookup) signedVersion {
	return signedVersion{title: purge.MarkOf(title.Spelling(l.Name)), version: l.Version, era: l.Era, at: l.At}
}

// purgeWords has the last purged version of each title, by the look-ups that have been passed on. Those may come from
// a sound node while the stream's is cut off. Nothing is saved, since the next stream brings the purges themselves.
type purgeWords struct {
	mu   sync.RWMutex
	last map[purge.Mark]signedVersion
}

func (p *purgeWords) hear(l originapi.Lookup) {
	word := versionIn(l)
	word.version = l.LastPurged()
	if word.version == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last == nil || len(p.last) >= mostPurgeWords {
		p.last = map[purge.Mark]signedVersion{}
	}
	if !p.last[word.title].covers(word) {
		p.last[word.title] = word
	}
}

// voids reports whether the version of a pass has been purged since. It is false for the zero value.
func (p *purgeWords) voids(pass signedVersion) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	word, isKnown := p.last[pass.title]
	return isKnown && word.covers(pass)
}

// covers leaves out what was signed later, since a restore or a new cluster uses the numbers again.
func (v signedVersion) covers(other signedVersion) bool {
	return other.version <= v.version && other.era <= v.era && other.at <= v.at
}
