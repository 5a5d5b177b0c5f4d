//go:build linux

package outside

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// The kinds of fault.
const (
	killed, paused, cutOff, oneWay   = "kill", "pause", "partition", "one-way partition"
	wiped, rolledBack, flipped, full = "wipe", "rollback", "flipped bits", "full disk"
	overrun                          = "overrun disk"
	blackout, exited, lostForGood    = "all at once", "exit", "lost for good"
)

// An outage loses nothing that was written. A damage may, so the origin must heal between two.
var (
	outages = []string{killed, paused, cutOff, oneWay}
	damages = []string{wiped, rolledBack, flipped, full, overrun}
)

// A saboteur does one fault after another. When its context ends, it undoes the one in hand.
type saboteur struct {
	*town
	rng *rand.Rand
}

// deal yields the kinds in a random order, again and again, with a rest before each.
func (s saboteur) deal(ctx context.Context, kinds []string, gap time.Duration, do func(kind string) error) error {
	for {
		for _, i := range s.rng.Perm(len(kinds)) {
			if !rest(ctx, s.rng, gap/4, gap) {
				return nil
			}
			if err := do(kinds[i]); err != nil {
				return fmt.Errorf("%s: %w", kinds[i], err)
			}
		}
	}
}

func (s saboteur) last(ctx context.Context) {
	rest(ctx, s.rng, 100*time.Millisecond, pick(s.rng, []time.Duration{2 * time.Second, s.longestFault}))
}

func (s saboteur) inject(ctx context.Context, kind string, n *node) error {
	n.turn.Lock()
	defer n.turn.Unlock()
	defer s.during(n, kind)()
	switch kind {
	case killed:
		return s.between(ctx, n.kill, n.start)
	case paused:
		return s.between(ctx, func() error { return n.signal(syscall.SIGSTOP) }, func() error { return n.signal(syscall.SIGCONT) })
	case cutOff, oneWay:
		return s.partition(ctx, n, kind == oneWay)
	case wiped:
		return errors.Join(n.kill(), empty(string(n.disk)), n.start())
	case rolledBack:
		return s.rollBack(ctx, n)
	case flipped:
		return s.between(ctx, func() error { return s.flip(string(n.disk)) }, func() error { return errors.Join(n.kill(), n.start()) })
	}
	return s.fill(ctx, n, kind == overrun)
}

// during records a fault, which lasts until the function that it returns is called.
func (t *town) during(n *node, kind string) func() {
	from := t.now()
	return func() { note(t.recorder, &t.Faults, fault{span{from, t.now()}, n.name, kind}) }
}

func (s saboteur) between(ctx context.Context, do, undo func() error) error {
	if err := do(); err != nil {
		return err
	}
	s.last(ctx)
	return undo()
}

// takeOrigin keeps other saboteurs off every origin node, until the function that it returns is called.
func (s saboteur) takeOrigin() func() {
	var ends []func()
	for _, n := range s.origins {
		n.turn.Lock()
	}
	for _, n := range s.origins {
		ends = append(ends, s.during(n, blackout), n.turn.Unlock)
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// blackOut kills every origin node at once.
func (s saboteur) blackOut(ctx context.Context) error {
	defer s.takeOrigin()()
	return s.between(ctx, func() error { return eachNode(s.origins, (*node).kill) }, func() error { return eachNode(s.origins, (*node).start) })
}

// partition has the hub lose the packets between a node and all others, or one origin node.
func (s saboteur) partition(ctx context.Context, n *node, oneWay bool) error {
	here, there := n.host.IP.String(), "all"
	if other := pick(s.rng, s.origins); other != n && s.rng.IntN(2) == 0 {
		there = other.host.IP.String()
	}
	ways := []string{"from " + here + " to " + there, "from " + there + " to " + here}
	if oneWay {
		ways = []string{pick(s.rng, ways)}
	}
	// A preference of the node's own keeps its rules apart from equal ones of another's.
	ip := n.host.IP.As4()
	apply := func(verb string) func() error {
		return func() (err error) {
			for _, way := range ways {
				err = errors.Join(err, rule(context.WithoutCancel(ctx), fmt.Sprintf("%s pref %d %s blackhole", verb, int(ip[2])<<8+int(ip[3]), way)))
			}
			return err
		}
	}
	return s.between(ctx, apply("add"), apply("del"))
}

func rule(ctx context.Context, words string) error {
	if out, err := exec.CommandContext(ctx, "ip", strings.Fields("rule "+words)...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip rule %s: %w: %s", words, err, out)
	}
	return nil
}

func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

func (s saboteur) rollBack(ctx context.Context, n *node) error {
	disk, old := string(n.disk), s.path("snapshots", n.name)
	if err := errors.Join(n.kill(), os.CopyFS(old, os.DirFS(disk)), n.start()); err != nil {
		return err
	}
	rest(ctx, s.rng, s.longestFault/2, s.longestFault)
	return errors.Join(n.kill(), empty(disk), os.CopyFS(disk, os.DirFS(old)), os.RemoveAll(old), n.start())
}

// flip changes bits in a running node's files: in any of them, and more often in those with chunks.
func (s saboteur) flip(dir string) (err error) {
	var files, chunks []string
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error { // Files come and go.
		if err == nil && entry.Type().IsRegular() {
			if files = append(files, path); strings.Contains(path, "/titles/") || strings.HasSuffix(path, "/chunks") {
				chunks = append(chunks, path)
			}
		}
		return nil
	})
	for _, from := range slices.Concat(slices.Repeat([][]string{files}, 2), slices.Repeat([][]string{chunks}, 10)) {
		if len(from) > 0 {
			err = errors.Join(err, s.flipOne(pick(s.rng, from)))
		}
	}
	return err
}

func (s saboteur) flipOne(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	b, at := []byte{0}, s.rng.Int64N(info.Size())
	if n, _ := file.ReadAt(b, at); n == 0 {
		return nil // It has shrunk.
	}
	b[0] ^= 1 << s.rng.IntN(8)
	_, err = file.WriteAt(b, at)
	return err
}
