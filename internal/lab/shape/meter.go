package shape

import (
	"sync"
	"time"
)

// longestSum keeps a sum within what one row of a transfer log may cover.
const longestSum = 9 * time.Second

// Control is a sum of the bytes other than chunks that came from one address: handshakes, headers
// and messages. They count at the link's scale.
type Control struct {
	From        string
	First, Last time.Time
	Bytes       int64
}

// A meter sums all that a link's connections bring, less the chunks.
type meter struct {
	scale  Scale
	report func(Control) // nil if nobody asks

	mu sync.Mutex
	// sums are at full size, and have no times while all that is left in them is a remainder.
	sums map[string]*Control
}

// count adds the bytes of a connection, or takes a chunk's off.
func (m *meter) count(addr string, bytes int) {
	if m.report == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	sum, now := m.sums[addr], time.Now()
	if sum == nil {
		sum = &Control{From: addr}
		m.sums[addr] = sum
	}
	if bytes > 0 {
		if now.Sub(sum.First) > longestSum {
			m.close(sum)
			sum.First = now
		}
		sum.Last = now
	}
	sum.Bytes += int64(bytes)
}

// close reports a sum, and leaves in it what doesn't make a whole byte at the scale.
func (m *meter) close(sum *Control) {
	scaled := *sum
	scaled.Bytes = int64(float64(sum.Bytes) * m.scale.control())
	if scaled.Bytes > 0 && !sum.First.IsZero() {
		m.report(scaled)
		sum.Bytes -= int64(float64(scaled.Bytes) / m.scale.control())
	}
	sum.First = time.Time{}
}

func (m *meter) flush() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, sum := range m.sums {
		m.close(sum)
	}
}
