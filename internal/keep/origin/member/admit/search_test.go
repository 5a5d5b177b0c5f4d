package admit_test

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var full = flag.Bool("full", false, "make the long searches")

// scope says which of the costlier moves a search makes. Crashes, partitions, wipes, damage and
// rollbacks, also to before a restore, are otherwise among them, any number of times.
type scope struct {
	name    string
	cluster int // nodes
	// slow lets anything happen between a decision and the act.
	slow bool
	// loneWitnesses lets any nodes notice a rollback, and not just all or none.
	loneWitnesses               bool
	trust, crashLoops, restores bool
	// ballots keeps an election open over other moves. Rollbacks that nobody notices are then the only faults of disks.
	ballots bool
	// maxTitles, if set, limits the rounds of Raft, maxRestarts the restarts and lost votes, and maxStates the search to the nearest states.
	maxTitles, maxRestarts uint8
	maxStates              int
}

var (
	shortScopes = []scope{
		{name: "three", cluster: 3, trust: true, crashLoops: true, restores: true, maxTitles: 1},
		{name: "three that pair", cluster: 3, maxTitles: 3},
		{name: "five", cluster: 5, maxTitles: 1, maxStates: 20_000},
		{name: "three that vote late", cluster: 3, ballots: true, maxTitles: 2, maxRestarts: 1},
		{name: "five that vote late", cluster: 5, ballots: true, maxTitles: 1, maxRestarts: 1},
	}
	fullScopes = []scope{
		{name: "three", cluster: 3, trust: true, crashLoops: true, restores: true, loneWitnesses: true},
		{name: "three that are slow", cluster: 3, trust: true, crashLoops: true, restores: true, slow: true},
		{name: "five", cluster: 5, trust: true, crashLoops: true, restores: true, maxTitles: 1},
		{name: "five with two titles", cluster: 5, maxTitles: 2},
		{name: "three that vote late", cluster: 3, ballots: true, maxTitles: 3},
		{name: "five that vote late", cluster: 5, ballots: true, maxTitles: 3, maxRestarts: 2},
	}
)

func TestSearch(t *testing.T) {
	scopes := shortScopes
	if *full {
		scopes = fullScopes
	}
	for _, scope := range scopes {
		s := search{scope: scope, known: map[world]struct{}{}}
		sound := t.Run(scope.name, func(t *testing.T) {
			require.NoError(t, s.run())
			t.Logf("%d states", len(s.steps))
		})
		if !sound {
			return
		}
	}
}

// step is a state, and the shortest way to it.
type step struct {
	world
	from  int32
	event string
}

// search visits every state that can be reached, breadth first.
type search struct {
	scope
	known map[world]struct{}
	steps []step
}

// batchStates is how many states are expanded in parallel before the new ones are entered.
const batchStates = 8192

func (s *search) run() error {
	s.enter([]step{{world: serving(s.cluster).canonical(), from: -1, event: "a cluster serves"}})
	workers := runtime.GOMAXPROCS(0)
	for done := 0; done < len(s.steps) && (s.maxStates == 0 || done < s.maxStates); {
		end := min(len(s.steps), done+batchStates)
		found, errs := make([][]step, workers), make([]error, workers)
		var group sync.WaitGroup
		for worker := range workers {
			group.Go(func() {
				for at := done + worker; at < end && errs[worker] == nil; at += workers {
					errs[worker] = s.expand(at, &found[worker])
				}
			})
		}
		group.Wait()
		for worker := range workers {
			if errs[worker] != nil {
				return errs[worker]
			}
			s.enter(found[worker])
		}
		done = end
	}
	return nil
}

func (s *search) enter(steps []step) {
	for _, next := range steps {
		if _, known := s.known[next.world]; !known {
			s.known[next.world] = struct{}{}
			s.steps = append(s.steps, next)
		}
	}
}

func (s *search) expand(at int, found *[]step) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case breach:
			err = fmt.Errorf("breach: %s, after these steps, at each of which the nodes are named anew:\n%s", cause, s.trace(at))
		default:
			panic(cause)
		}
	}()
	w := s.steps[at].world
	moves{world: w, scope: s.scope, emit: func(event string, next world) {
		next = next.canonical()
		if _, known := s.known[next]; !known {
			*found = append(*found, step{world: next, from: int32(at), event: event})
		}
	}}.all()
	if s.ballots { // An open election changes no remedy, and trying those takes most of the time.
		w.checkBallot()
		return nil
	}
	w.checkLookups()
	w.checkSwap()
	w.checkRemedies()
	return nil
}

func (s *search) trace(at int) string {
	var lines []string
	for ; at >= 0; at = int(s.steps[at].from) {
		lines = append(lines, s.steps[at].event+"\n"+s.steps[at].String())
	}
	slices.Reverse(lines)
	return strings.Join(lines, "")
}
