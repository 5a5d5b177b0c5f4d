package link

import (
	"maps"
	"sync"
	"time"
)

// Some firewalls let a connection begin, and cut it once they find that it is not TLS. A lane that is cut takes its stream along,
// and so would those of each next try. So a dialler does without lanes to an address where they have carried nothing.
const (
	// provenBytes are more than such a firewall looks at.
	provenBytes = 8 << 10
	// After mostFailures connections in a row, lanes are barred for barTime. One more then bars them again.
	mostFailures = 2
	barTime      = 10 * time.Minute
)

// bars remembers the addresses to which lanes have lately failed. The zero value has none.
type bars struct {
	mu     sync.Mutex
	failed map[string]failures
}

type failures struct {
	count int
	last  time.Time
}

func (b *bars) has(address string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	f := b.failed[address]
	return f.count >= mostFailures && time.Since(f.last) < barTime
}

func (b *bars) note(address string, worked bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.failed, func(_ string, f failures) bool { return time.Since(f.last) > 2*barTime })
	switch {
	case worked:
		delete(b.failed, address)
	case b.failed == nil:
		b.failed = map[string]failures{address: {1, time.Now()}}
	default:
		b.failed[address] = failures{b.failed[address].count + 1, time.Now()}
	}
}

// judge takes the further lanes of a connection that has used them, and is ending.
func (d *dialler) judge(lanes []*lane) {
	var most uint64
	for _, l := range lanes {
		if l != nil {
			OnSocket(l.Conn, func(fd int) { most = max(most, carried(fd)) })
		}
	}
	if most > 0 { // Each has carried its first record, unless the kernel doesn't say.
		d.bars.note(d.address, most >= provenBytes)
	}
}
