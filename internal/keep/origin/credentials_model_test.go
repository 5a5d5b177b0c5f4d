package origin_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

var credentialSeeds = flag.Int("credential-seeds", 4, "the number of histories that TestCredentialsFollowTheirModel tries")

// TestCredentialsFollowTheirModel crosses enrolment, revocation, rotation, backup and restore on a real node, with
// real credentials and real lists. The model is docs/keys.md and docs/security.md:
//
//   - A credential that was replaced or revoked is refused by the origin, and by each device that has caught up.
//   - The latest of a name is let in, if it is on record or its authority is still accepted. Using it puts it on record.
//   - A device that is up to date is sent only what has changed, and spent entries leave the list.
//   - No mishap changes any of that, or makes a device forget a revocation.
func TestCredentialsFollowTheirModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*credentialSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := newCredentialWorld(t, seed)
			w.follow(w.history())
		})
		// Mishaps draw from the seed too, so this is another history.
		t.Run(fmt.Sprint("seed=", seed, " with mishaps"), func(t *testing.T) {
			t.Parallel()
			w, timing := newCredentialWorld(t, seed), rand.New(rand.NewPCG(seed, 1))
			moves := w.history()
			for _, mishap := range w.mishaps() {
				moves = slices.Insert(moves, timing.IntN(len(moves)), mishap)
			}
			first := w.giveAwayFirstTablet()
			w.follow(moves)
			require.NoError(t, w.request(first), "the tablets' first credential")
		})
	}
}

func (w *credentialWorld) history() []func() {
	moves := slices.Concat(
		slices.Repeat([]func(){w.enrolAny, w.enrolAny, w.revokeAny, w.use, w.use, w.meetDevice, w.restartDevice}, 18),
		slices.Repeat([]func(){w.rotate}, 9),
		slices.Repeat([]func(){w.issue, w.backUp, w.restore}, 4),
	)
	w.random.Shuffle(len(moves), func(i, j int) { moves[i], moves[j] = moves[j], moves[i] })
	return moves
}

func (w *credentialWorld) follow(moves []func()) {
	w.backUp()
	for _, move := range moves {
		move()
		w.catchUp(w.aps[0]) // One access point is always up, so that no revocation is lost.
	}
	for _, h := range w.issued {
		w.try(h)
	}
}

// Random histories seldom have these two.
func TestARevocationOutlastsARestoreOfABackupFromBeforeRotations(t *testing.T) {
	for name, history := range map[string]struct{ stepsBefore, stepsWhileDown int }{
		"the key that first signed it is retired with the restore": {2, 1},
		"it has left the list": {5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				w := newCredentialWorld(t, 0)
				stolen := originapi.Subject{Role: trust.RoleTablet, Name: "stolen"}
				w.enrol(stolen)
				w.backUp()
				w.revoke(stolen)
				w.catchUp(w.aps[0])
				for range history.stepsBefore {
					w.rotate()
					w.catchUp(w.aps[0])
				}
				for range history.stepsWhileDown {
					_, err := w.folder.Advance()
					require.NoError(t, err)
				}
				w.restore()
				w.catchUp(w.aps[0])
				w.try(w.issued[0])
			})
		})
	}
}

// held is a credential, and what the model knows of it.
type held struct {
	*trust.Credential
	ended bool
	// endedAt is the step at which it was ended, or the origin was last restored.
	endedAt trust.Step
	// excused is set once a backup so old has been restored that a tablet may need a new token.
	excused bool
}

func (h *held) certificate() *x509.Certificate {
	block, _ := pem.Decode(h.PEM())
	cert, _ := x509.ParseCertificate(block.Bytes)
	return cert
}

type modelBackup struct {
	dir      string
	step     trust.Step
	onRecord map[*held]bool
}

// device is the part of an access point or a tablet that deals with revocations.
type device struct {
	dir     string
	bundle  *trust.Bundle
	inForce *trust.Revocations
	list    *withhold.Holder
	// stop ends the saving of the list.
	stop func()
}

func (d *device) start(t *testing.T) {
	d.inForce = new(trust.Revocations)
	if d.stop != nil {
		d.stop()
	}
	d.list = withhold.Open(withhold.Config{Dir: d.dir, Bundle: d.bundle, InForce: d.inForce, Log: slog.New(slog.DiscardHandler)})
	require.False(t, d.list.IsLost())
	ctx, cancel := context.WithCancel(context.Background())
	var saving sync.WaitGroup
	saving.Go(func() { d.list.Run(ctx) })
	d.stop = func() {
		cancel()
		saving.Wait()
	}
	t.Cleanup(d.stop)
}

func (d *device) letsIn(h *held) bool {
	return d.bundle.Accepts(h.certificate()) && !d.inForce.Revoked(h.Identity)
}

type credentialWorld struct {
	*origintest.Cluster
	t      *testing.T
	random *rand.Rand
	keys   string
	folder *trust.Folder
	host   atomic.Pointer[origin.Host]

	aps, tablets []*device
	issued       []*held
	onRecord     map[*held]bool
	backups      []modelBackup
}

func newCredentialWorld(t *testing.T, seed uint64) *credentialWorld {
	w := &credentialWorld{Cluster: origintest.New(t, 1), t: t, random: rand.New(rand.NewPCG(seed, 0)), onRecord: map[*held]bool{}}
	w.keys = t.TempDir()
	_, err := trust.Init(w.keys)
	require.NoError(t, err)
	w.folder, err = trust.OpenFolder(w.keys)
	require.NoError(t, err)
	w.Configs[0].Log = slog.New(slog.DiscardHandler)
	w.Configs[0].Mount = func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		w.host.Store(host)
		return func(context.Context) error { return nil }, nil
	}
	w.start()
	newDevice := func() *device {
		d := &device{dir: t.TempDir(), bundle: w.Authority.Bundle.Public()}
		d.start(t)
		return d
	}
	w.aps, w.tablets = []*device{newDevice(), newDevice(), newDevice()}, []*device{newDevice(), newDevice()}
	w.catchUp(w.aps[0])
	return w
}

func (w *credentialWorld) start() { w.startWith(w.folder.Authority) }

func (w *credentialWorld) startWith(keys *trust.Authority) {
	w.Authority = new(*keys) // The folder's changes at each step.
	w.Configs[0].Authority = w.Authority
	w.Operator = w.Client(w.Credential(trust.RoleOperator, "desk"))
	w.StartAll()
}

func (w *credentialWorld) step() trust.Step { return w.Authority.Bundle.Step() }

func pick[T any](w *credentialWorld, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *credentialWorld) subject() originapi.Subject {
	if w.random.IntN(2) == 0 {
		return originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint(w.random.IntN(14))}
	}
	return originapi.Subject{Role: pick(w, trust.RoleAP, trust.RoleOperator), Name: fmt.Sprint(w.random.IntN(6))}
}

func (w *credentialWorld) of(subject originapi.Subject) []*held {
	return slices.DeleteFunc(slices.Clone(w.issued), func(h *held) bool { return h.Role != subject.Role || h.Name != subject.Name })
}

func (w *credentialWorld) end(subject originapi.Subject) {
	for _, h := range w.of(subject) {
		h.ended, h.endedAt = true, w.step()
	}
}

func (w *credentialWorld) enrolAny() { w.enrol(w.subject()) }

func (w *credentialWorld) enrol(subject originapi.Subject) {
	w.t.Log("enrol", subject)
	tokens, err := w.Operator.Tokens(w.t.Context(), subject.Role, []string{subject.Name})
	require.NoError(w.t, err)
	credential, err := w.Operator.Enrol(w.t.Context(), w.Authority.Bundle.Public(), tokens[0])
	require.NoError(w.t, err)
	w.end(subject)
	h := &held{Credential: credential}
	w.issued, w.onRecord[h] = append(w.issued, h), true
}

// issue is "credentials issue", for a name that was never enrolled or revoked.
func (w *credentialWorld) issue() {
	subject := originapi.Subject{Role: trust.RoleOperator, Name: fmt.Sprint(w.random.IntN(6))}
	if w.listed()["operator/"+subject.Name] || len(w.of(subject)) > 0 {
		return
	}
	w.t.Log("issue", subject)
	credential := w.Credential(subject.Role, subject.Name)
	credential.Bundle = credential.Bundle.Public()
	w.issued = append(w.issued, &held{Credential: credential})
}

// listed gives the subjects in the whole list.
func (w *credentialWorld) listed() map[string]bool {
	parts, err := withhold.Verify(w.Authority.Bundle, w.host.Load().Withheld().After(withheld.Version{}))
	require.NoError(w.t, err)
	subjects := map[string]bool{}
	for _, part := range parts {
		for _, entry := range part.Entries {
			subjects[entry.Subject] = true
		}
	}
	return subjects
}

func (w *credentialWorld) revokeAny() { w.revoke(w.subject()) }

func (w *credentialWorld) revoke(subject originapi.Subject) {
	w.t.Log("revoke", subject)
	require.NoError(w.t, w.Operator.Revoke(w.t.Context(), subject))
	w.end(subject)
	news, err := withhold.Verify(w.Authority.Bundle, w.host.Load().Withheld().After(w.aps[0].list.Wants()))
	require.NoError(w.t, err)
	require.Len(w.t, news, 1)
	require.NotZero(w.t, news[0].From)
	require.Len(w.t, news[0].Entries, 1)
}

func (w *credentialWorld) use() {
	if len(w.issued) > 0 {
		w.try(pick(w, w.issued...))
	}
}

// request renews a credential only if it must, as a command does, and as curl can't.
func (w *credentialWorld) request(h *held) error {
	client := originapi.New(w.Addresses, h.Credential, originapi.Options{Keys: h.AsBundle()})
	defer client.Close()
	_, err := client.Lookup(w.t.Context(), "film", "nonce")
	return err
}

func (w *credentialWorld) try(h *held) {
	w.t.Log("use", h.Subject(), h.Serial)
	good := !h.ended && (w.onRecord[h] || w.Authority.Bundle.Accepts(h.certificate()))
	err := w.request(h)
	if !good || h.excused && err != nil {
		require.Equal(w.t, http.StatusForbidden, wire.Status(err), "%v", err)
		return
	}
	require.NoError(w.t, err)
	w.onRecord[h] = true
	w.Await(func() error {
		holders, err := w.Operator.Holders(w.t.Context())
		current := func(on originapi.Holder) bool {
			return on.Role == h.Role && on.Name == h.Name && on.KeyStep >= trust.StepOf(h.certificate())
		}
		if err == nil && !slices.ContainsFunc(holders, current) {
			return fmt.Errorf("%s is not on record at its step", h.Subject())
		}
		return err
	})
}

func (w *credentialWorld) rotate() {
	w.Stop(0)
	_, err := w.folder.Advance()
	require.NoError(w.t, err)
	w.start()
	w.t.Log("rotate to step", int(w.step()))
	all := w.listed()
	for _, h := range w.issued {
		listed := all[h.Subject()]
		last := w.of(originapi.Subject{Role: h.Role, Name: h.Name})
		spent := h.Role == trust.RoleTablet && h.ended && h == last[len(last)-1] && h.endedAt.Outlived(w.step())
		require.False(w.t, spent && listed, "%s is still listed", h.Subject())
	}
}

func (w *credentialWorld) backUp() {
	w.t.Log("backup", len(w.backups))
	dir := w.t.TempDir()
	_, err := backup.Save(w.t.Context(), w.Operator, w.Authority.Bundle, dir)
	require.NoError(w.t, err)
	w.backups = append(w.backups, modelBackup{dir: dir, step: w.step(), onRecord: maps.Clone(w.onRecord)})
}

func (w *credentialWorld) restore() {
	which := w.random.IntN(len(w.backups))
	w.t.Log("restore", which)
	w.restoreFrom(w.backups[which], w.Authority)
}

// restoreFrom starts the origin once with the first keys, if they are steps behind the latest.
func (w *credentialWorld) restoreFrom(saved modelBackup, first *trust.Authority) {
	w.Stop(0)
	for era := uint32(0); era <= w.host.Load().Era; time.Sleep(100 * time.Millisecond) { // Eras are counted in seconds.
		var err error
		w.Configs[0].Dir = w.t.TempDir()
		era, err = origin.Restore(w.t.Context(), saved.dir, w.Configs[0].Storage, w.Authority.Bundle)
		require.NoError(w.t, err)
	}
	if first.Bundle.Step() < w.step() {
		w.startWith(first)
		w.enrol(originapi.Subject{Role: trust.RoleMonitor, Name: "under old keys"}) // The start has been recorded by then.
		w.issued = w.issued[:len(w.issued)-1]
		w.Stop(0)
	}
	w.start()
	if saved.step.OldestAccepted() < w.step().OldestAccepted() { // Each of the model's steps is forced.
		w.requireNoneRenewed()
	}
	_, err := w.Operator.Vouch(w.t.Context())
	require.NoError(w.t, err)
	reopen(w.Cluster) // Its access points are credentials alone.
	w.onRecord = maps.Clone(saved.onRecord)
	for _, h := range w.issued {
		h.endedAt = w.step()
		h.excused = h.excused || h.Role == trust.RoleTablet && saved.step.Outlived(w.step())
	}
	// Until an access point has handed its list back, anything may be done, and an ended credential may be renewed.
	for range w.random.IntN(3) {
		w.enrolAny()
	}
	for _, h := range w.issued {
		if h.ended && w.random.IntN(3) == 0 {
			_ = w.request(h)
		}
	}
}

// requireNoneRenewed tries the certificates of retired authorities, before an operator has vouched.
func (w *credentialWorld) requireNoneRenewed() {
	for _, h := range w.issued {
		if !w.Authority.Bundle.Accepts(h.certificate()) {
			require.Equal(w.t, http.StatusForbidden, wire.Status(w.request(h)), h.Subject())
		}
	}
}

func (w *credentialWorld) followKeys(d *device) {
	d.bundle.Hear(w.step())
	require.NoError(w.t, d.bundle.CatchUp(w.t.Context(), w.Operator))
}

// catchUp does what an access point's agent does.
func (w *credentialWorld) catchUp(ap *device) {
	_, err := w.Operator.Titles(w.t.Context()) // This brings the node's mirror up to date.
	require.NoError(w.t, err)
	w.followKeys(ap)
	for range 2 {
		require.NoError(w.t, ap.list.CatchUp(w.t.Context(), w.Operator))
		require.NoError(w.t, ap.list.HandBack(w.t.Context(), w.Operator, w.host.Load().Withheld().Version()))
	}
	require.False(w.t, ap.list.Owes(w.host.Load().Withheld().Version()))
	w.check(ap, w.issued)
}

func (w *credentialWorld) check(d *device, credentials []*held) {
	for _, h := range credentials {
		if h.ended {
			require.False(w.t, d.letsIn(h), "%s %s was ended", h.Subject(), h.Serial)
		} else if !h.excused {
			require.False(w.t, d.inForce.Revoked(h.Identity), "%s %s is the latest", h.Subject(), h.Serial)
		}
	}
}

// meetDevice brings an access point back, and has a tablet pass it.
func (w *credentialWorld) meetDevice() {
	ap, tablet := pick(w, w.aps...), pick(w, w.tablets...)
	w.pass(tablet, ap)
}

func (w *credentialWorld) pass(tablet, ap *device) {
	w.t.Log("a tablet passes access point", slices.Index(w.aps, ap))
	w.catchUp(ap)
	w.followKeys(tablet)
	require.NoError(w.t, tablet.list.Take(ap.list.After(tablet.list.Wants())))
	w.check(tablet, w.issued)
}

func (w *credentialWorld) restartDevice() {
	d := pick(w, slices.Concat(w.aps, w.tablets)...)
	state := func() (revoked []bool) {
		for _, h := range w.issued {
			revoked = append(revoked, d.inForce.Revoked(h.Identity))
		}
		return revoked
	}
	revoked, version := state(), d.list.Version()
	d.start(w.t)
	require.Equal(w.t, revoked, state())
	require.Equal(w.t, version, d.list.Version())
}
