package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/base/parallel"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/model/history"
)

// phases has what a drill's histories say of waits.
type phases struct {
	mu sync.Mutex
	// waits has seconds, by what was waited for.
	waits map[string][]float64
	// rollout has the events of placements.
	rollout []history.Event
}

func readPhases(records string) (*phases, error) {
	var paths []string
	err := filepath.WalkDir(records, func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == cluster.HistoryExtension {
			paths = append(paths, path)
		}
		return err
	})
	p := &phases{waits: map[string][]float64{}}
	err = errors.Join(err, errors.Join(parallel.Map(len(paths), func(i int) error { return p.read(paths[i]) })...))
	slices.SortFunc(p.rollout, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	return p, err
}

func (p *phases) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for events := history.NewReader(file); ; {
		e, err := events.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		p.add(e)
	}
}

func (p *phases) add(e history.Event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait := func(what string, seconds float64) { p.waits[what] = append(p.waits[what], seconds) }
	if e.Request.Admitted > 0 {
		wait("an admission", e.Request.Admitted)
	}
	switch {
	case e.Kind == history.Began:
		wait("a view's look-up", e.Took)
	case e.Kind == history.Served && e.Number.IsZero():
		wait("a relayed or staged chunk", e.Request.Ended)
	case e.Kind == history.Served:
		wait("a placed chunk", e.Request.Ended)
	case e.Kind == history.Refused && e.Request.Admitted == 0:
		wait("a refusal", e.Request.Ended)
	case e.Kind == history.Refused || e.Kind == history.GaveUp:
		wait("a request that was withdrawn or given up", e.Request.Ended)
	case slices.Contains([]history.Kind{history.Proposed, history.Verified, history.Activated, history.Switched}, e.Kind):
		e.Placement = nil
		p.rollout = append(p.rollout, e)
	}
}

func (p *phases) write(out io.Writer) {
	fmt.Fprintf(out, "\n| seconds from asking, until | %s", spreadHeader)
	for _, what := range slices.Sorted(maps.Keys(p.waits)) {
		fmt.Fprintf(out, "| %s | %s |\n", what, spread(p.waits[what]))
	}
	fmt.Fprintf(out, "\n| seconds until sites had done it | %s", spreadHeader)
	activated := map[history.Hash]bool{}
	for i, e := range p.rollout {
		since := e.At - p.rollout[0].At
		switch {
		case e.Kind == history.Proposed:
			fmt.Fprintf(out, "| stored what was proposed at %.0f s | %s |\n", since, spread(p.readiness(i)))
		case e.Kind == history.Activated && !activated[e.Digest]:
			activated[e.Digest] = true
			fmt.Fprintf(out, "| switched to what was activated at %.0f s | %s |\n", since, spread(p.switches(e)))
		}
	}
}

// readiness gives how soon each site had verified its share, of those that did before the next proposal.
func (p *phases) readiness(proposal int) []float64 {
	first := map[int32]float64{}
	for _, e := range p.rollout[proposal+1:] {
		if e.Kind == history.Proposed {
			break
		}
		if _, seen := first[e.AP]; !seen && e.Kind == history.Verified {
			first[e.AP] = e.At - p.rollout[proposal].At
		}
	}
	return slices.Collect(maps.Values(first))
}

func (p *phases) switches(activation history.Event) []float64 {
	first := map[int32]float64{}
	for _, e := range p.rollout {
		if _, seen := first[e.AP]; !seen && e.Kind == history.Switched && e.Number == activation.Number {
			first[e.AP] = e.At - activation.At
		}
	}
	return slices.Collect(maps.Values(first))
}
