package origin_test

import (
	"bytes"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// pairings counts the seals that nodes have logged.
type pairings struct{ atomic.Int64 }

func (p *pairings) Write(lines []byte) (int, error) {
	p.Add(int64(bytes.Count(lines, []byte("paired while"))))
	return len(lines), nil
}

func (p *pairings) await(t *testing.T, count int64) {
	require.Eventually(t, func() bool { return p.Load() >= count }, origintest.Patience, 10*time.Millisecond)
}

// The dead node's port stays open and silent, as after a power cut.
func TestWithOneProcessDeadTheOthersCanBeKilledInTurn(t *testing.T) {
	t.Parallel()
	p := startProcesses(t, 3)
	operator := p.client()
	defer operator.Close()
	p.kill(2)
	for node := range 2 {
		p.pairings.await(t, int64(2+node))
		p.kill(node)
		p.start(node)
		draft, objects := origintest.Draft("film", uint64(node), 2, 2000)
		require.NoError(t, operator.Upload(t.Context(), objects))
		entry, err := operator.Commit(t.Context(), draft, 1)
		require.NoError(t, err)
		require.EqualValues(t, node+1, entry.Version)
	}
	p.start(2)
	p.awaitHealed()
}

func TestWithOneNodeDownARestartOrAClockStepCostsNoMore(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, shift := startShiftable(t)
		c.Stop(2)
		for node := range 2 {
			c.Stop(node)
			c.Start(node)
			c.AwaitReady(0, 1)
		}
		objects := publish(c, "film", 1)
		shift.wall.Add(int64(2 * time.Second))
		awaitProblem(c, 0, "")
		c.AwaitReady(0, 1)
		requirePlays(t, c, "film", objects, 0)

		// Once the third is back, it can take the place of either.
		c.StartAll()
		c.AwaitHealed()
		c.Isolate(0)
		requirePlays(t, c, "film", publish(c, "film", 2), 2)
	})
}

// Node 1 would vouch for node 0, so that must acknowledge nothing with node 2 while node 1 is away.
func TestAPartnerSendsNothingToTheThirdUntilItIsReleased(t *testing.T) {
	for name, remedy := range map[string]func(*testing.T, *origintest.Cluster){
		"the partner starts": func(_ *testing.T, c *origintest.Cluster) { c.Start(1) },
		"it is replaced": func(t *testing.T, c *origintest.Cluster) {
			wipe(t, c, 1)
			c.Start(1)
		},
		"the third's disk is trusted": func(_ *testing.T, c *origintest.Cluster) {
			c.Stop(2)
			c.Configs[2].TrustDisk = true
			c.Start(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.Start(t, 3, nil)
				c.Isolate(2)
				objects := publish(c, "film", 1)
				c.Stop(1)
				c.Reconnect()
				awaitProblem(c, 0, "waiting for [origin2], to end the pair")
				requireNoMajority(t, c, 3*time.Second)
				requirePlays(t, c, "film", objects, 0)
				remedy(t, c)
				c.AwaitReady(0, 2)
				requirePlays(t, c, "film", objects, 2)
			})
		})
	}
}

// Node 2 stops answering reports, and keeps the streams that it had.
func TestAPairClosesTheStreamsThatAreOlderThanIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		var mute atomic.Bool
		c.Configs[2].WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if mute.Load() && r.URL.Path == "/peer/v1/report" {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			})
		}
		c.StartAll()
		objects := publish(c, "film", 1)
		mute.Store(true)
		c.Stop(1)
		requireNoMajority(t, c, 5*time.Second)
		c.Start(1)
		c.AwaitReady(0, 1)
		requirePlays(t, c, "film", objects, 1)
	})
}

func TestWithItsPartnerAwayANodeAnswersForAllButTheTitlesInDoubt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := leaveInDoubt(t, "title/second", func(operator *originapi.Client) error {
			draft, chunks := origintest.Draft("second", 2, 2, 2000)
			require.NoError(t, operator.Upload(t.Context(), chunks))
			_, err := operator.Commit(t.Context(), draft, 1)
			return err
		})
		_, err := lookUp(t.Context(), c.Authority.Bundle, c.Client(c.Authority.Bundle, 0), "second")
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))

		// Zeroes in the log's file pass for its end.
		zeroLogFrom(t, c.Configs[0].Dir, "title/second")
		_, err = lookUp(t.Context(), c.Authority.Bundle, c.Client(c.Authority.Bundle, 0), "second")
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
		awaitProblem(c, 0, "to catch up from them")
	})
}

func TestWithItsPartnerAwayANodeAnswersNoCallerWhoseRevocationIsInDoubt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := leaveInDoubt(t, "tablet/stolen", func(operator *originapi.Client) error {
			return operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"})
		})
		thief := c.Client(c.Credential(trust.RoleTablet, "stolen"), 0)
		_, err := lookUp(t.Context(), c.Authority.Bundle, thief, "film")
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
	})
}

// leaveInDoubt pairs nodes 0 and 1, and takes node 1 away as soon as a write that names some key has passed between
// them. It might have acknowledged what node 0 has only logged. Node 0 must go on playing "film".
func leaveInDoubt(t *testing.T, key string, write func(*originapi.Client) error) *origintest.Cluster {
	c := origintest.New(t, 3)
	link := &brokenLink{after: []byte(key)}
	c.Configs[0].WrapHandler = link.from("origin2", c.Configs[0].WrapHandler)
	c.Configs[1].WrapHandler = link.from("origin1", c.Configs[1].WrapHandler)
	c.StartAll()
	c.Stop(2)
	c.Stop(1) // It pairs first.
	c.Start(1)
	c.AwaitReady(0, 1)
	objects := publish(c, "film", 1)

	operator := c.Client(c.Credential(trust.RoleOperator, "second"), 1)
	require.Error(t, write(operator))
	awaitStored(c, 0, aim{files: logFiles, text: key})
	c.Isolate(1)
	c.Stop(1)
	c.Start(2)
	awaitProblem(c, 0, "waiting for [origin2], to end the pair")
	requirePlays(t, c, "film", objects, 0)
	return c
}

// brokenLink carries Raft's messages until one has had certain bytes.
type brokenLink struct {
	after  []byte
	broken atomic.Bool
}

func (l *brokenLink) from(sender string, wrap func(http.Handler) http.Handler) func(http.Handler) http.Handler {
	return func(next http.Handler) http.Handler {
		return wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			caller, _ := trust.Peer(r.TLS)
			if caller.Name != sender {
				next.ServeHTTP(w, r)
				return
			}
			if l.broken.Load() {
				panic(http.ErrAbortHandler)
			}
			next.ServeHTTP(&brokenStream{ResponseWriter: w, link: l}, r)
		}))
	}
}

type brokenStream struct {
	http.ResponseWriter
	link *brokenLink
	// last is set while the last message is written, which takes etcd several writes.
	last bool
}

func (s *brokenStream) Write(message []byte) (int, error) {
	if s.link.broken.Load() && !s.last {
		return 0, net.ErrClosed
	}
	if bytes.Contains(message, s.link.after) {
		s.last = true
		s.link.broken.Store(true)
	}
	return s.ResponseWriter.Write(message)
}

func (s *brokenStream) FlushError() error {
	s.last = false
	return http.NewResponseController(s.ResponseWriter).Flush()
}

func (s *brokenStream) Unwrap() http.ResponseWriter { return s.ResponseWriter }

// The seal is part of the memory that was put back.
func TestAPartnerThatLostTimeAnswersNoLookupAlone(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, shift := startShiftable(t)
		c.Isolate(2)
		publish(c, "film", 1)
		c.Stop(1)
		awaitProblem(c, 0, "no answer from [origin2 origin3]")
		shift.putBack()
		requireNoLookup(t, c, time.Second, 0)
		c.Reconnect()
		requireNoLookup(t, c, 3*time.Second, 0)
	})
}

// requireNoMajority watches nodes 0 and 2 for longer than an election takes.
func requireNoMajority(t *testing.T, c *origintest.Cluster, span time.Duration) {
	client := c.Client(c.Authority.Bundle, 2)
	for giveUp := time.Now().Add(span); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		require.Error(t, c.Ready(0))
		_, err := lookUp(t.Context(), c.Authority.Bundle, client, "film")
		require.Error(t, err)
	}
}

// requireNoLookup asks some nodes for a title, for longer than an election takes.
func requireNoLookup(t *testing.T, c *origintest.Cluster, span time.Duration, nodes ...int) {
	client := c.Client(c.Authority.Bundle, nodes...)
	for giveUp := time.Now().Add(span); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		_, err := lookUp(t.Context(), c.Authority.Bundle, client, "film")
		require.Error(t, err)
	}
}

// The two that are left can't elect a leader for 7 s. That is as long as a silent leader and the surveys that wait for it may take.
func TestAStopBesideASilentNodePairsAfterASlowElection(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		var electing atomic.Bool
		var paired pairings
		c.Configs[0].Log = slog.New(slog.NewTextHandler(&paired, nil))
		for node := range 2 {
			cut := c.Configs[node].WrapHandler
			c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
				return cut(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if electing.Load() && strings.HasPrefix(r.URL.Path, "/raft") {
						panic(http.ErrAbortHandler)
					}
					next.ServeHTTP(w, r)
				}))
			}
		}
		c.StartAll()
		objects := publish(c, "film", 1)
		electing.Store(true)
		c.Isolate(2)
		defer time.AfterFunc(7*time.Second, func() { electing.Store(false) }).Stop()
		c.Stop(1)
		paired.await(t, 1)
		c.Start(1)
		c.AwaitReady(0, 1)
		requirePlays(t, c, "film", objects, 1)
	})
}

// The stopping node's reports are lost for a moment, as on connections that have just been dropped.
func TestAStopPairsThoughItsFirstReportsAreLost(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 3)
		var lostUntil atomic.Pointer[time.Time]
		lostUntil.Store(new(time.Time))
		var paired pairings
		c.Configs[0].Log = slog.New(slog.NewTextHandler(&paired, nil))
		cut := c.Configs[0].WrapHandler
		c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
			return cut(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/peer/v1/report" && time.Now().Before(*lostUntil.Load()) {
					panic(http.ErrAbortHandler)
				}
				next.ServeHTTP(w, r)
			}))
		}
		c.StartAll()
		c.Isolate(2)
		c.AwaitReady(0, 1)
		lostUntil.Store(new(time.Now().Add(250 * time.Millisecond)))
		c.Stop(1)
		paired.await(t, 1)
		c.Start(1)
		c.AwaitReady(0, 1)
	})
}
