package fleet_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/offer/ap"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// A cabinet is an access point that starts as its command does, from a folder and a token.
type cabinet struct {
	*rig
	dir     string
	address atomic.Value
	stop    func()
}

func newCabinet(t *testing.T) *cabinet {
	c := &cabinet{rig: newOrigin(t, 1, fleet.Config{}), dir: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(c.dir, "bundle.pem"), c.Authority.Bundle.PEM(), 0o600))
	return c
}

func (c *cabinet) add(name string) trust.Token {
	require.NoError(c.t, c.client.Register(c.t.Context(), []fleetapi.Site{{Name: name, StorageGB: 1, BackhaulMbps: 20}}))
	return c.token(name)
}

func (c *cabinet) token(name string) trust.Token {
	tokens, err := c.client.Tokens(c.t.Context(), []string{name})
	require.NoError(c.t, err)
	return trust.Token(tokens[0].Token)
}

func (c *cabinet) enrolment(token trust.Token) ap.Enrolment {
	return ap.Enrolment{Path: filepath.Join(c.dir, "ap.pem"), BundlePath: filepath.Join(c.dir, "bundle.pem"), Origins: c.Addresses, Token: token}
}

func (c *cabinet) serve(ctx context.Context, credential *trust.Credential) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	c.address.Store(listener.Addr().String())
	daemon, err := ap.New(ap.Config{
		Dir: c.dir, Credential: credential, Origins: c.Addresses, Quota: quota, Listener: listener, Address: listener.Addr().String(),
		Links: serve.Config{RadioRate: 1e7, LinkRate: 1e7, BackhaulRate: 1e7}, Log: slog.New(slog.NewTextHandler(c.t.Output(), nil)),
	})
	if err != nil {
		return err
	}
	return daemon.Run(ctx)
}

func (c *cabinet) start(token trust.Token) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	c.address.Store("")
	go func() { done <- c.enrolment(token).Run(ctx, c.serve) }()
	c.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, <-done)
	})
	c.t.Cleanup(c.stop)
}

func (c *cabinet) awaitReadiness(want string) {
	c.t.Helper()
	client := &http.Client{Transport: wire.NewTransport(c.Credential(trust.RoleMonitor, "test").APTLS(""), nil)}
	defer client.CloseIdleConnections()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		address, _ := c.address.Load().(string)
		require.NotEmpty(t, address)
		response, err := client.Get("https://" + address + wire.PathReady)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(body), want)
	}, origintest.Patience, 50*time.Millisecond)
}

const ready = `"ready"`

func (c *cabinet) backUp() (dir string) {
	dir = c.t.TempDir()
	_, err := backup.Save(c.t.Context(), c.Operator, c.Authority.Bundle, dir)
	require.NoError(c.t, err)
	return dir
}

func (c *cabinet) restore(from string) {
	c.Stop(0)
	c.Configs[0].Dir += "-restored"
	_, err := origin.Restore(c.t.Context(), from, c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(c.t, err)
	c.StartAll()
}

// enrolAnew has the running access point use a new token, and leaves it stopped.
func (c *cabinet) enrolAnew(name string) trust.Token {
	c.stop()
	later := c.token(name)
	c.start(later)
	c.Await(func() error {
		used, err := os.ReadFile(filepath.Join(c.dir, "ap.pem.token"))
		if err == nil && string(used) != later.Digest() {
			err = os.ErrNotExist
		}
		return err
	})
	c.stop()
	return later
}

func TestAfterARestoreTheCauseIsNamedAndANewTokenIsUsed(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	saved := c.backUp()
	later := c.enrolAnew("north")
	for _, list := range []string{"withheld", "withheld.copy"} { // With its own entry, it would clear itself.
		require.NoError(t, os.RemoveAll(filepath.Join(c.dir, list)))
	}

	c.restore(saved)
	c.start(later)
	c.awaitReadiness("needs a new --token")
	c.stop()
	fresh := c.token("north")
	c.Stop(0)
	c.start(fresh)
	c.awaitReadiness("no origin node is answering") // It serves meanwhile.
	c.StartAll()
	c.awaitReadiness(ready)
}

func TestASiteThatARestoreForgotSaysSoAndLearnsItsNewIndex(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.add("first")
	c.publish("film", 1)
	saved := c.backUp()
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	c.await(func(s *fleetapi.Status) bool { return s.Active != nil })
	c.awaitIndex(1)

	c.restore(saved)
	c.awaitReadiness("is not registered")
	c.add("second")
	c.add("north")
	c.awaitIndex(2)
	c.awaitReadiness(ready)
}

func (c *cabinet) awaitIndex(want int32) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		address, _ := c.address.Load().(string)
		client, err := apapi.Dial(c.t.Context(), apapi.Config{Address: address, Trust: c.Authority.Bundle})
		require.NoError(t, err)
		defer client.Close()
		welcome, err := client.Hello(c.t.Context(), apapi.Hello{Tablet: 1})
		require.NoError(t, err)
		require.Equal(t, want, welcome.AP)
		require.False(t, welcome.Number.IsZero())
	}, origintest.Patience, 50*time.Millisecond)
}

func TestAUselessTokenKeepsTheCredentialAndANewOneReplacesADamagedOne(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	first := c.add("north")
	c.start(first)
	c.awaitReadiness(ready)
	c.stop()
	c.start(trust.NewToken())
	c.awaitReadiness(ready)
	c.stop()

	path := c.enrolment("").Path
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	whole[100] ^= 1
	require.NoError(t, os.WriteFile(path, whole, 0o600))
	err = c.enrolment(first).Run(t.Context(), c.serve)
	require.ErrorContains(t, err, path)
	require.ErrorContains(t, err, "needs a new --token")
	_, err = trust.Apply(path, trust.NewToken()) // as is left by a stop before the origin has refused it
	require.NoError(t, err)
	require.ErrorContains(t, c.enrolment(first).Run(t.Context(), c.serve), "needs a new --token")
	c.start(c.token("north"))
	c.awaitReadiness(ready)
}

// refusal gives the access point's answer to a tablet's hello, or nil.
func (c *cabinet) refusal(tablet *trust.Bundle) error {
	address, _ := c.address.Load().(string)
	v := c.visit(address, tablet)
	defer v.leave()
	_, err := v.hello(apapi.Hello{Tablet: 1})
	return err
}

// revokeTablet returns once the access point refuses a new tablet.
func (c *cabinet) revokeTablet(name string) *trust.Bundle {
	tablet, err := c.Authority.TabletBundle(name)
	require.NoError(c.t, err)
	require.NoError(c.t, c.Operator.Revoke(c.t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: name}))
	require.Eventually(c.t, func() bool { return wire.Status(c.refusal(tablet)) == http.StatusForbidden }, origintest.Patience, 50*time.Millisecond)
	return tablet
}

func TestAnAccessPointHandsBackTheRevocationsThatARestoreUndid(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	saved := c.backUp()
	stolen := c.revokeTablet("stolen")

	c.restore(saved)
	origin := c.Client(stolen, 0)
	require.Eventually(t, func() bool {
		assert.ErrorContains(t, c.refusal(stolen), "revoked")
		_, err := origin.Blob(t.Context(), title.Hash{})
		return wire.Status(err) == http.StatusForbidden
	}, origintest.Patience, 50*time.Millisecond)
	later := c.revokeTablet("later")

	c.stop()
	c.Stop(0)
	c.start("")
	c.awaitReadiness("no origin node is answering")
	require.ErrorContains(t, c.refusal(stolen), "revoked")
	require.ErrorContains(t, c.refusal(later), "revoked")
}

func TestDamagedRevocationsLetNobodyInWhoWasRevoked(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	stolen := c.revokeTablet("stolen")
	restartWithDamaged := func(files ...string) {
		c.stop()
		for _, file := range files {
			require.NoError(t, os.Truncate(filepath.Join(c.dir, file), 20))
		}
		c.start("")
		c.awaitReadiness("no origin node is answering")
	}
	c.Stop(0)

	restartWithDamaged("withheld")
	require.ErrorContains(t, c.refusal(stolen), "revoked")
	require.NoError(t, c.refusal(c.Authority.Bundle))

	restartWithDamaged("withheld", "withheld.copy")
	require.ErrorContains(t, c.refusal(stolen), "damaged")
	c.StartAll()
	c.Await(func() error { return c.refusal(c.Authority.Bundle) })
	require.ErrorContains(t, c.refusal(stolen), "revoked")
}
