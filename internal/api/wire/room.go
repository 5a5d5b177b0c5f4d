package wire

import (
	"sync"
	"time"
)

const (
	// sampleSeats is how many seats are compared to find one to free. It keeps a flood cheap, and
	// nearly always finds a client that holds a twentieth of the room.
	sampleSeats = 64
	// briefWait is how long a client that is doing its best may keep the server waiting.
	briefWait = 250 * time.Millisecond
	// slowRoundTrip is how long one on a poor link may take to finish its handshake.
	slowRoundTrip = 3 * time.Second
)

// A seat is one connection's or one request's part of a room.
type seat struct {
	host string
	// conn is closed to free the seat. Ending one stream is not enough: that has to be written to a
	// client that may not be reading.
	conn *conn
	// waited gives the time for which the server has now been waiting for the client.
	waited func() time.Duration

	size int64 // guarded by the room
}

// A room shares out something scarce. When it is full, a newcomer takes the place of a client that
// keeps the server waiting, or that holds far more. So filling it locks nobody else out.
type room struct {
	capacity int64
	shed     func(*seat)

	mu     sync.Mutex
	used   int64
	seats  map[*seat]struct{}
	byHost map[string]int64
	byConn map[*conn]int64
}

func newRoom(capacity int64, shed func(*seat)) *room {
	return &room{capacity: capacity, shed: shed, seats: map[*seat]struct{}{}, byHost: map[string]int64{}, byConn: map[*conn]int64{}}
}

// take gives a seat at least this size, and reports whether there was room.
func (r *room) take(s *seat, size int64) bool {
	losers, taken := r.makeRoom(s, min(size, r.capacity))
	for _, loser := range losers {
		r.shed(loser)
		loser.conn.Close()
	}
	if !taken {
		r.shed(s)
	}
	return taken
}

func (r *room) makeRoom(s *seat, size int64) (losers []*seat, taken bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	more := size - s.size
	if more <= 0 {
		return nil, true
	}
	for r.used+more > r.capacity {
		loser := r.worst(s, more)
		if loser == nil {
			return losers, false
		}
		r.free(loser)
		losers = append(losers, loser)
	}
	r.seats[s] = struct{}{}
	r.grow(s, more)
	return losers, true
}

// worst finds the seat that should yield to a newcomer that wants more.
func (r *room) worst(newcomer *seat, more int64) (worst *seat) {
	var worstBlame float64
	seen := 0
	for s := range r.seats { // A map's order is random.
		waited := s.waited()
		held := r.byHost[s.host]
		hostHogs := held > 2*(r.byHost[newcomer.host]+more)
		// This tells apart clients behind one address, when a flood renews its streams within briefWait.
		connHogs := waited > 0 && r.byConn[s.conn] > 2*(r.byConn[newcomer.conn]+more)
		yields := s != newcomer && (waited >= briefWait || hostHogs || connHogs)
		blame := float64(held) * (waited + briefWait).Seconds()
		if yields && blame > worstBlame {
			worst, worstBlame = s, blame
		}
		seen++
		if seen == sampleSeats {
			break
		}
	}
	return worst
}

func (r *room) hasSeatOf(host string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byHost[host] > 0
}

func (r *room) spare() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.capacity - r.used
}

func (r *room) sizeOf(s *seat) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return s.size
}

// shrink takes back a part of a seat, and never the whole.
func (r *room) shrink(s *seat, by int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grow(s, -min(by, max(s.size-1, 0)))
}

// leave frees a seat, unless it is free already.
func (r *room) leave(s *seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.free(s)
}

func (r *room) free(s *seat) {
	delete(r.seats, s)
	r.grow(s, -s.size)
}

func (r *room) grow(s *seat, by int64) {
	s.size += by
	r.used += by
	tally(r.byHost, s.host, by)
	tally(r.byConn, s.conn, by)
}

func tally[K comparable](totals map[K]int64, key K, more int64) {
	totals[key] += more
	if totals[key] == 0 {
		delete(totals, key)
	}
}

// waitingOver lists the seats whose clients have kept the server waiting for longer than limit.
func (r *room) waitingOver(limit time.Duration) (late []*seat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for s := range r.seats {
		if s.waited() > limit {
			late = append(late, s)
		}
	}
	return late
}
