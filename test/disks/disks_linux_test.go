package disks

import (
	"errors"
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/lab/netns"
)

var (
	givenBinary = flag.String("binary", "", "the roadside to run (default: build this checkout)")
	mostTowns   = flag.Int("towns", 32, "how many trials run at once")
)

func TestMain(m *testing.M) {
	err := netns.Enter()
	if err == nil {
		err = exec.Command("ip", "link", "set", "lo", "up").Run()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func built(t *testing.T) string {
	binary := *givenBinary
	if binary == "" {
		binary = filepath.Join(t.TempDir(), "roadside")
		build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-buildvcs=false", "-o", binary, "../../cmd/roadside")
		build.Env = append(os.Environ(), "CGO_ENABLED=0") // As it is shipped.
		out, err := build.CombinedOutput()
		require.NoError(t, err, string(out))
	}
	return binary
}

// A role says what one daemon owes its clients. It must serve them whatever kind of file is bad, unless it needs that kind.
type role struct {
	folder   string
	build    func(*town)
	variants []variant
	// serve makes a client's requests for a film, and gives an error unless they all succeed.
	serve func(w *town, film string) error
	// needs matches the kinds without which it may refuse, tells those whose hanging or failing /readyz must tell of,
	// and endsOn those whose failure may end its process.
	needs, tells, endsOn string
	// needsRoomFor matches further kinds for which a full disk may have it refuse, and needsToStart those that a start may wait for, or fail on.
	needsRoomFor, needsToStart string
	// startWaitsFor matches further kinds that a start may wait for, though it must do without them if they fail.
	startWaitsFor string
	// leavesOn matches the kinds whose hanging has the other voters go on without it. It then can't know what may be watched.
	leavesOn string
}

var roles = []role{
	{
		folder: "tablet", build: func(w *town) { w.addStreet(); w.do(w.variant.beforeTablet); w.addTablet() }, serve: useTablet,
		variants: []variant{plain, rotation, travelled},
		needs:    `\*\.(view|manifest|meter|meter\.twin)`, tells: `\*\.meter.*`,
		needsRoomFor: `\*\.chunk`, needsToStart: `placement.*|cellular`, startWaitsFor: `keys|withheld.*`,
	},
	{
		folder: "site", build: (*town).addStreet, serve: passSite, variants: []variant{plain, rotation, open},
		needs: `store/chunks`, tells: `store/(chunks|index\.\*)`, needsToStart: `ap\.pem|store/.*|time`, startWaitsFor: `keys|withheld.*`,
	},
	{
		folder: "voter1", build: func(w *town) { w.addVoters(3) }, serve: readAt("voter1"),
		variants: []variant{plain, rotation, bucket, packed, outside, forecast, aged, agedBlobs},
		needs:    `etcd/.*`, tells: `etcd/member/wal/\*-\*\.wal`, endsOn: `etcd/.*`, leavesOn: `member\.json|witness`,
		needsToStart: `etcd/.*|member\.json|committed.*|.*\.pem`, startWaitsFor: `withheld.*|witness`,
	},
	{
		folder: "server", build: func(w *town) { w.addVoters(3); w.addServer() }, serve: readAt("server"), variants: []variant{plain, rotation, bucket, outside},
		startWaitsFor: `withheld.*`,
	},
}

// matches takes the whole folder for each of its kinds.
func matches(pattern, kind string) bool {
	return pattern != "" && (kind == wholeFolder || regexp.MustCompile("^("+pattern+")$").MatchString(kind))
}

func TestEachKindOfFileHangsFailsAndFills(t *testing.T) {
	binary := built(t)
	var trials errgroup.Group // They mostly wait, so there are more at once than t.Parallel would allow.
	trials.SetLimit(*mostTowns)
	var surveys sync.WaitGroup
	for _, r := range roles {
		var found []func() []string
		for i, v := range r.variants {
			found = append(found, sync.OnceValue(func() []string { return append([]string{wholeFolder}, r.kindsIn(t, binary, v)...) }))
			earlier, own := found[:i], found[i]
			surveys.Go(func() {
				for _, kind := range own() {
					if slices.ContainsFunc(earlier, func(kinds func() []string) bool { return slices.Contains(kinds(), kind) }) {
						continue
					}
					trials.Go(func() error {
						t.Run(r.folder+" "+strings.ReplaceAll(kind, "/", ":"), func(t *testing.T) { r.try(r.settledTown(t, binary, v), kind) })
						return nil
					})
				}
			})
		}
	}
	surveys.Wait()
	require.NoError(t, trials.Wait())
}

func (r role) kindsIn(t *testing.T, binary string, v variant) (kinds []string) {
	t.Run(r.folder+" survey "+v.name, func(t *testing.T) {
		kinds = r.survey(r.settledTown(t, binary, v))
		require.NotEmpty(t, kinds)
		t.Log(kinds)
	})
	return kinds
}

func (r role) settledTown(t *testing.T, binary string, v variant) *town {
	w := newTown(t, binary)
	w.variant = v
	w.do(v.prepare)
	r.build(w)
	w.do(v.settle)
	w.change()
	r.awaitSound(w)
	return w
}

// survey uses a daemon until two rounds in a row have brought no new kind of file.
func (r role) survey(w *town) (kinds []string) {
	for quiet := 0; quiet < 2; quiet++ {
		w.change()
		r.awaitSound(w)
		found := w.disk.kindsIn(r.folder)
		if len(found) > len(kinds) {
			kinds, quiet = found, -1
		}
	}
	return kinds
}

// awaitSound waits until the daemon is ready, has filled what it is to hold, and serves the newest film.
func (r role) awaitSound(w *town) {
	w.await(w.daemons[r.folder].ready)
	if w.daemons["site"] != nil {
		w.await(w.checkPlaced)
	}
	w.await(func() error { return r.serve(w, w.films[len(w.films)-1]) })
}

func (r role) try(w *town, kind string) {
	d := w.daemons[r.folder]
	for _, f := range []fault{hang, fail, fill} {
		r.endure(w, kind, f)
		w.await(func() error {
			if isClosed(d.exited) {
				require.True(w, f != hang && matches(r.endsOn, kind), "its process has ended")
				w.start(d)
			}
			return d.ready()
		})
		r.awaitSound(w)
	}
	if matches(r.needsToStart, kind) || matches(r.needs, kind) {
		return
	}
	if !matches(r.startWaitsFor, kind) {
		r.startWithout(w, kind, hang)
	}
	r.startWithout(w, kind, fail) // It comes last, since a start may delete a file that fails.
}

// startWithout reaches the files that only a start reads.
func (r role) startWithout(w *town, kind string, f fault) {
	d := w.daemons[r.folder]
	d.kill()
	defer w.spoil(r.folder, kind, f)()
	w.start(d)
	w.await(func() error { return r.serve(w, w.films[0]) })
}

func (w *town) spoil(folder, kind string, f fault) (mend func()) {
	began, countCalls := time.Now(), w.disk.spoil(w.daemons[folder], kind, f)
	return func() { w.Logf("%s: %d calls met it in %.0f s", f, countCalls(), time.Since(began).Seconds()) }
}

// endure makes changes and requests while a fault lasts.
func (r role) endure(w *town, kind string, f fault) {
	d := w.daemons[r.folder]
	leaves := f == hang && kind != wholeFolder && matches(r.leavesOn, kind)
	defer w.spoil(r.folder, kind, f)()
	isAnswer := func(err error) bool {
		mayHaveEnded := f != hang && matches(r.endsOn, kind) && errors.As(err, new(*url.Error)) && !os.IsTimeout(err)
		return err == nil || errors.Is(err, errRefused) || mayHaveEnded
	}
	w.do(w.variant.stir)
	if leaves { // Until it has left, it must serve.
		w.await(func() error { return r.serve(w, w.films[0]) })
	}
	w.change()
	films := []string{w.films[0], w.films[len(w.films)-1]}
	if r.folder == "site" && matches(r.tells, kind) { // It can neither fill nor relay.
		films = films[:1]
	}
	for _, film := range films {
		w.await(func() error {
			err := r.serve(w, film)
			require.True(w, isAnswer(err), "%s: %v", f, err)
			if leaves || matches(r.needs, kind) || f == fill && matches(r.needsRoomFor, kind) {
				return nil
			}
			return err
		})
	}
	if leaves {
		w.awaitAbsence(d)
	}
	w.await(func() error {
		err := d.ready()
		require.True(w, isAnswer(err), "%s: %v", f, err)
		if err == nil && f != fill && matches(r.tells, kind) {
			return fmt.Errorf("%s: it says that it is ready", f)
		}
		return nil
	})
}

// awaitAbsence waits until a voter has lost its majority, and blames its disk. It must still serve views that have begun.
func (w *town) awaitAbsence(d *daemon) {
	w.await(func() error {
		err := d.ready()
		if !errors.Is(err, errRefused) || !strings.Contains(err.Error(), "disk does not answer") {
			return errors.Join(errors.New("/readyz does not name the disk"), err)
		}
		return nil
	})
	w.await(func() error { return w.goOnWatching(d, w.films[0]) })
}
