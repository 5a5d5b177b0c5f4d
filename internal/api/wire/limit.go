package wire

import (
	"net/http"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/trust"
)

// clientsPerGeneration bounds a Limiter's memory.
const clientsPerGeneration = 1 << 16

// Limiter gives each client its own allowance of requests.
type Limiter struct {
	perSecond rate.Limit
	burst     int

	mu sync.Mutex
	// When recent is full it becomes older, and whoever was idle for a whole generation is forgotten.
	recent, older map[string]*rate.Limiter
}

// NewLimiter allows each client perSecond requests a second, and burst at once.
func NewLimiter(perSecond float64, burst int) *Limiter {
	return &Limiter{perSecond: rate.Limit(perSecond), burst: burst, recent: map[string]*rate.Limiter{}}
}

// Allow takes one request from the client's allowance, or reports that it is used up.
func (l *Limiter) Allow(client string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	bucket := l.recent[client]
	if bucket == nil {
		if bucket = l.older[client]; bucket == nil {
			bucket = rate.NewLimiter(l.perSecond, l.burst)
		}
		if len(l.recent) >= clientsPerGeneration {
			l.older, l.recent = l.recent, map[string]*rate.Limiter{}
		}
		l.recent[client] = bucket
	}
	return bucket.Allow()
}

// Wrap answers 429 to a Client that is over its allowance.
func (l *Limiter) Wrap(next http.Handler) http.Handler {
	return Handler(func(w http.ResponseWriter, r *http.Request) error {
		if !l.Allow(Client(r)) {
			w.Header().Set("Retry-After", "1")
			return Errorf(http.StatusTooManyRequests, "too many requests: the limit is %g a second", float64(l.perSecond))
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

// Client names the sender of a request: by its credential, or else by its IP address. A whole fleet
// of tablets may share a credential, so they are told apart by both.
func Client(r *http.Request) string {
	id, ok := trust.Peer(r.TLS)
	switch {
	case !ok:
		return HostOf(r.RemoteAddr)
	case id.Role == trust.RoleTablet:
		return id.Subject() + " " + HostOf(r.RemoteAddr)
	}
	return id.Subject()
}

// HostOf gives an address's host. For IPv6 that is its network, since one machine may have all of that.
func HostOf(address string) string {
	parsed, _ := netip.ParseAddrPort(address) // Those without an IP address count as one host.
	return hostOf(parsed.Addr())
}

func hostOf(address netip.Addr) string {
	const networkBits = 64
	host := address.Unmap()
	if host.Is6() && !host.IsLinkLocalUnicast() {
		return netip.PrefixFrom(host, networkBits).Masked().String()
	}
	return host.String()
}
