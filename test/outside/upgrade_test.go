//go:build linux

package outside

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/placement"
)

var (
	older   = flag.String("older", "", "an earlier release's roadside, from which TestUpgrade upgrades node by node")
	folders = flag.String("folders", "testdata/*.tar.gz", "the stopped towns that TestUpgrade starts from")
	anew    = flag.Bool("write-folders", false, "first write -folders with -older")
)

// darkAP is the access point whose loss the saved town was repairing.
const darkAP = 0

// openCatalogue lets a saved town's tablets, if they have no credential, go on playing.
const openCatalogue = "--open-catalogue"

// TestUpgrade starts a town on the folders that a release left in mid-repair, and judges all that has
// happened to it, before and since. Without -older, every node starts as today's binary.
func TestUpgrade(t *testing.T) {
	p := built(t, given)
	today := p.binary
	if p.binary = cmp.Or(*older, today); *anew {
		old := p
		old.dir = ""
		recordRun(t, old, func(town *town, ctx context.Context, _ func(string)) error { return town.leave(ctx, *folders) })
	}
	archives, err := filepath.Glob(*folders)
	require.NoError(t, err)
	require.NotEmpty(t, archives)
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) { testUpgrade(t, p, archive, today) })
	}
}

func testUpgrade(t *testing.T, p plan, archive, today string) {
	if p.dir != "" {
		p.dir = filepath.Join(p.dir, "upgrade-"+strings.TrimSuffix(filepath.Base(archive), ".tar.gz"))
	}
	path := recordRun(t, p, func(town *town, ctx context.Context, progress func(string)) error {
		if err := town.reopen(ctx, archive); err != nil {
			return err
		}
		progress("the saved folders are open")
		err := town.upgrade(ctx, today, progress)
		town.must(upgrades, "the release's keys are replaced at one go", func() error { return town.rotateAtOnce(ctx) })
		return err
	})
	requireKept(t, path)
	testDoctored(t, path, map[string]func(*testing.T, *record){
		"a disk offers what it did before its restart": func(t *testing.T, r *record) {
			clear(find(t, r.Offers, func(o offer) bool { return o.Census == afterRestart && o.count() > 0 }).Placed)
		},
	})
}

func tar(ctx context.Context, args ...string) error {
	if out, err := exec.CommandContext(ctx, "tar", args...).CombinedOutput(); err != nil {
		return fmt.Errorf("tar: %w: %s", err, out)
	}
	return nil
}

// leave builds a town, changes its titles, and saves it with a repair under way.
func (t *town) leave(ctx context.Context, archive string) error {
	if err := t.build(ctx); err != nil {
		return err
	}
	err := errors.Join(t.change(ctx, publish, t.titles[1]), t.change(ctx, withdraw, t.titles[2]), t.change(ctx, publish, t.titles[3]))
	if err := errors.Join(err, t.await(ctx, t.whole)); err != nil {
		return err
	}
	t.lookUpAll(ctx)
	repairing := func(s *fleetapi.Status) bool {
		return s.Repair != nil && s.Rollout != nil && s.Rollout.Ready < s.Rollout.Required
	}
	if err := errors.Join(t.aps[darkAP].kill(), t.await(ctx, repairing)); err != nil {
		return err
	}
	for _, n := range t.origins {
		err = errors.Join(err, n.kill())
	}
	err = errors.Join(err, t.aps[darkAP].start())
	t.censusOfAll(ctx, beforeRestart, nil)
	for i, n := range t.aps {
		err = errors.Join(err, n.end([]syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[i%2]))
	}
	return errors.Join(err, t.save(t.path(recordFile)), tar(ctx, "--create", "--sparse", "--gzip", "--numeric-owner", "--file", archive,
		"--directory", t.dir, recordFile, "keys", "credentials", "disks", "city/city.json"))
}

// reopen carries on a saved town's record. Its access points show their disks before the origin starts.
func (t *town) reopen(ctx context.Context, archive string) (err error) {
	if err := errors.Join(t.layOut(ctx), tar(ctx, "--extract", "--file", archive, "--directory", t.dir), t.connect(ctx)); err != nil {
		return err
	}
	if t.record, err = loadRecord(t.path(recordFile)); err != nil {
		return err
	}
	t.start = time.Now().Add(-time.Duration(t.Duties[len(t.Duties)-1].To+1) * time.Second)
	for i := range t.plan.titles {
		t.titles = append(t.titles, &published{name: titleName(i), editions: len(t.Changes)})
	}
	for _, n := range t.aps {
		if err := t.startAP(n); err != nil {
			return err
		}
	}
	t.censusOfAll(ctx, afterRestart, nil)
	defer t.during(t.origins[0], killed)()
	note(t.recorder, &t.Faults, fault{span{0, t.now()}, t.aps[darkAP].name, killed})
	var flags []string
	if *older == "" && t.lacksTabletCredential() {
		flags = append(flags, openCatalogue)
	}
	return errors.Join(t.aps[darkAP].kill(), t.startOriginWith(ctx, flags...))
}

// upgrade follows the changelog's order under load, and repairs a cut while half the fleet is still old.
func (t *town) upgrade(ctx context.Context, today string, progress func(string)) error {
	var clients sync.WaitGroup
	loading, unload := context.WithCancel(ctx)
	defer clients.Wait()
	defer unload()
	dark := t.during(t.aps[darkAP], killed)
	// An earlier origin gives no passes, so only the operator may ask for every version.
	if err := t.startClients(loading, &clients, t.operator, new([]int)); err != nil {
		return err
	}
	old := t.binary
	replace := func(nodes ...*node) (err error) {
		for _, n := range nodes {
			if i := slices.Index(n.argv, old); old != today && i >= 0 && n.running() {
				ended := t.during(n, killed)
				n.argv[i] = today
				if slices.Contains(t.origins, n) && t.lacksTabletCredential() {
					n.argv = append(n.argv, openCatalogue)
				}
				err = errors.Join(err, n.end(syscall.SIGTERM), n.start(), t.awaitHealed(ctx))
				time.Sleep(time.Second)
				ended()
			}
		}
		return err
	}
	if err := replace(t.origins...); err != nil {
		return err
	}
	t.must(upgrades, "the repair that was under way is done", func() error {
		return t.await(ctx, func(s *fleetapi.Status) bool { return s.Settled && s.Repair != nil && s.Repair.Stage == "done" })
	})
	progress("the origin is upgraded, and has ended the repair")
	if err := errors.Join(replace(t.tablets[1:]...), replace(t.aps[len(t.aps)/2:]...), t.aps[darkAP].start(), t.await(ctx, t.whole)); err != nil {
		return err
	}
	dark()
	t.must(upgrades, "a ladder is published", func() error { return t.publishLadder(ctx) })
	lost := t.recover(ctx)
	t.must(upgrades, "a mixed fleet has its rungs placed", func() error { return t.awaitRungs(ctx) })
	progress("a mixed fleet has had a release and a repair")
	t.binary = today
	if err := errors.Join(replace(t.tablets...), replace(t.aps...), t.closeCatalogue(ctx)); err != nil {
		return err
	}
	unload()
	clients.Wait()
	err := t.takeInventory(ctx, lost)
	// This comes last, since a new plan has other targets than the repair is judged by.
	t.must(upgrades, "an upgraded fleet has its rungs placed", func() error {
		replan := func(ctx context.Context, _ int) error {
			_, err := t.roadside(ctx, "replan")
			return err
		}
		return errors.Join(until(ctx, replan), t.awaitRungs(ctx))
	})
	return err
}

// publishLadder adds a title of several renditions, which nobody watches. Only real ones make a ladder.
func (t *town) publishLadder(ctx context.Context) error {
	dir := t.path("packages", "ladder")
	err := os.CopyFS(dir, os.DirFS("../../internal/lab/demo/clip"))
	if err == nil {
		_, err = t.roadside(ctx, publish, dir)
	}
	return err
}

// awaitRungs waits for the fleet to settle on a placement that has rungs. It records
// no status, since the judge holds the final census to the last one.
func (t *town) awaitRungs(ctx context.Context) error {
	return until(ctx, func(ctx context.Context, _ int) error {
		s, err := fleetapi.NewClient(t.each[0]).Status(ctx)
		if err != nil {
			return err
		}
		if !s.Settled || s.Unplaced > 0 {
			return fmt.Errorf("still %s", s.Summarise().Text)
		}
		active, err := t.readPlacement(ctx, s.Active.Digest)
		if err == nil && !active.Table.HasRungs() {
			err = fmt.Errorf("placement %s has no rungs", s.Active.Number)
		}
		return err
	})
}

func (t *town) readPlacement(ctx context.Context, digest string) (*placement.Placement, error) {
	hash, err := title.ParseHash(digest)
	if err != nil {
		return nil, err
	}
	encoded, err := t.each[0].Blob(ctx, hash)
	if err != nil {
		return nil, err
	}
	return placement.Decode(encoded)
}

// closeCatalogue gives the tablets a credential if they have none, and then has the origin require one.
func (t *town) closeCatalogue(ctx context.Context) (err error) {
	if t.lacksTabletCredential() {
		err = t.giveTabletsACredential(ctx)
	}
	t.must(upgrades, "a closed catalogue keeps a stranger out", func() error { return t.awaitStranger(ctx, http.StatusUnauthorized) })
	return err
}

func (t *town) lacksTabletCredential() bool {
	_, err := os.Stat(t.path("keys", trust.TabletFile))
	return err != nil
}

func (t *town) giveTabletsACredential(ctx context.Context) error {
	t.must(upgrades, "an open catalogue lets a stranger in", func() error { return t.awaitStranger(ctx, 0) })
	token, err := t.roadside(ctx, "credentials", "token", "tablet", "fleet")
	if err != nil {
		return err
	}
	_, err = t.roadside(ctx, "credentials", "enrol", string(token), t.path("keys", trust.TabletFile))
	for _, n := range slices.Concat(t.tablets, t.origins) {
		ended := t.during(n, killed)
		n.argv = slices.DeleteFunc(n.argv, func(arg string) bool { return arg == openCatalogue })
		err = errors.Join(err, n.end(syscall.SIGTERM), n.start(), t.awaitHealed(ctx))
		time.Sleep(time.Second)
		ended()
	}
	return err
}

// awaitStranger waits until every running access point answers a hello without a credential with this
// status, which is 0 for a welcome.
func (t *town) awaitStranger(ctx context.Context, want int) error {
	return until(ctx, func(ctx context.Context, _ int) error { return apsAnswer(ctx, t.aps, t.bundle.Public(), want) })
}
