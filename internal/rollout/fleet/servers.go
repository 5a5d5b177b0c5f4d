package fleet

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// serverLife is how long a node that only serves stays listed after its last summary. A new leader lists none before then, so
// that nobody is sent away from a node which it has yet to hear.
const serverLife = 10 * time.Second

// serverList is a leader's record of the nodes that only serve. Their names are their addresses.
type serverList struct {
	mu sync.Mutex
	// since is when this node began to take summaries without a break, and last when it took one.
	since, last time.Time
	heardAt     map[string]time.Time
}

// hear takes any node's summary, and gives the list for its receipt.
func (l *serverList) hear(s *summary) *[]string {
	l.mu.Lock()
	if time.Since(l.last) > nodeSilence {
		l.since, l.heardAt = time.Now(), map[string]time.Time{}
	}
	l.last = time.Now()
	if s.ServesOnly {
		l.heardAt[s.Node] = l.last
	}
	isComplete := time.Since(l.since) >= serverLife
	l.mu.Unlock()
	if !isComplete {
		return nil
	}
	return new(l.addresses())
}

// addresses is in order, and never nil.
func (l *serverList) addresses() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.heardAt, func(_ string, at time.Time) bool { return time.Since(at) >= serverLife })
	return append([]string{}, slices.Sorted(maps.Keys(l.heardAt))...)
}

// hearServers takes the leader's list, unless it has none yet.
func (n *node) hearServers(servers *[]string) {
	known := n.host.Servers.Load()
	if servers != nil && (known == nil || !slices.Equal(*known, *servers)) {
		n.host.Servers.Store(servers)
	}
}

// serversNews gives nil while the list that was sent still holds.
func (s *stream) serversNews() *[]string {
	servers := s.hub.node.host.Servers.Load()
	if servers == s.sentServers {
		return nil
	}
	s.sentServers = servers
	return servers
}
