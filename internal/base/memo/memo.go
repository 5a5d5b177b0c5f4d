// Package memo keeps results that many goroutines want, so that each is worked out once.
package memo

import (
	"maps"
	"sync"
)

// Map is safe for concurrent use. The zero Map is empty.
type Map[K comparable, V any] struct {
	mu     sync.Mutex
	values map[K]func() V
}

// Get gives a key's value. Only the first caller builds it, and the others wait for that.
func (m *Map[K, V]) Get(key K, build func() V) V {
	m.mu.Lock()
	if m.values == nil {
		m.values = map[K]func() V{}
	}
	if m.values[key] == nil {
		m.values[key] = sync.OnceValue(build)
	}
	value := m.values[key]
	m.mu.Unlock()
	return value()
}

// Forget drops the keys that are no longer of use.
func (m *Map[K, V]) Forget(unused func(K) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.values, func(key K, _ func() V) bool { return unused(key) })
}
