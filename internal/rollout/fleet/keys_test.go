package fleet_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/cli"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// desk is a lone origin node with keys from init, and an operator's commands.
type desk struct {
	*rig
	keys string
}

func newDesk(t *testing.T) *desk {
	d := &desk{rig: &rig{t: t, Cluster: origintest.New(t, 1)}, keys: t.TempDir()}
	_, err := trust.Init(d.keys)
	require.NoError(t, err)
	d.Configs[0].Mount = fleet.Config{}.Mount
	d.start()
	return d
}

// start starts the node with the folder's keys.
func (d *desk) start() {
	var err error
	d.Authority, err = trust.LoadAuthority(filepath.Join(d.keys, trust.AuthorityFile))
	require.NoError(d.t, err)
	operator, err := trust.LoadCredential(filepath.Join(d.keys, trust.OperatorFile))
	require.NoError(d.t, err)
	d.Configs[0].Authority, d.Operator = d.Authority, d.Client(operator)
	d.client = fleetapi.NewClient(d.Operator)
	d.StartAll()
}

func (d *desk) roadside(args ...string) (string, error) {
	var out bytes.Buffer
	cmd := cli.Root()
	cmd.SetOut(&out)
	cmd.SetErr(d.t.Output())
	cmd.SetArgs(append(args, "--origin", d.Addresses[0]))
	err := cmd.ExecuteContext(d.t.Context())
	return out.String(), err
}

func (d *desk) asAdmin(args ...string) (string, error) {
	return d.roadside(append(args, "--credential", filepath.Join(d.keys, trust.OperatorFile))...)
}

func (d *desk) must(out string, err error) string {
	d.t.Helper()
	require.NoError(d.t, err)
	return out
}

func (d *desk) enrolled(role trust.Role, name string) *trust.Credential {
	tokens, err := d.Operator.Tokens(d.t.Context(), role, []string{name})
	require.NoError(d.t, err)
	credential, err := d.Operator.Enrol(d.t.Context(), d.Authority.Bundle.Public(), tokens[0])
	require.NoError(d.t, err)
	return credential
}

// watches looks a title up with a credential that catches up as it can.
func (d *desk) watches(credential *trust.Credential) error {
	client := originapi.New(d.Addresses, credential, originapi.Options{Keys: credential.AsBundle()})
	defer client.Close()
	_, err := client.Lookup(d.t.Context(), "film", "nonce")
	return err
}

func forge(t *testing.T, leaked *trust.Authority, role trust.Role, name string) *trust.Credential {
	credential, err := leaked.Issue(role, name)
	require.NoError(t, err)
	credential.Bundle = credential.Bundle.Public()
	return credential
}

func TestABareListEnrolsAndPrintingAgainVoidsNoToken(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		d, list := newDesk(t), filepath.Join(t.TempDir(), "masts.csv")
		require.NoError(t, os.WriteFile(list, []byte("\uFEFFName;Latitude;Longitude\r\nnorth;41,15;-8,61\r\nsouth;41,14;-8,61\r\n"), 0o600))
		tokenOf := func(printed, name string) trust.Token {
			_, rest, found := strings.Cut(printed, name+",")
			require.True(t, found, printed)
			return trust.Token(strings.Fields(rest)[0])
		}
		enrol := func(token trust.Token) error {
			_, err := d.Operator.Enrol(t.Context(), d.Authority.Bundle, token)
			return err
		}
		first := d.must(d.asAdmin("aps", "add", "--list", list))
		d.must(d.asAdmin("aps", "add", "--list", list))
		d.must(d.asAdmin("aps", "tokens"))
		require.NoError(t, enrol(tokenOf(first, "north")))
		replacing := d.must(d.asAdmin("aps", "tokens", "south", "--replace"))
		require.ErrorContains(t, enrol(tokenOf(first, "south")), "replaced")
		require.NoError(t, enrol(tokenOf(replacing, "south")))

		d.must(d.asAdmin("aps", "retire", "south"))
		require.NotContains(t, d.must(d.asAdmin("aps", "add", "--list", list)), "south")
		d.enrol("north")
		d.publish("film", 1)
		d.requireServed(d.await(func(s *fleetapi.Status) bool { return s.Settled && s.Active != nil }))
		require.NotEmpty(t, d.sites[0].daemon.Offered(), "a title is placed with no scenario")
	})
}

func TestOnlyGenuineCredentialsOutliveARotation(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		d, elsewhere := newDesk(t), t.TempDir()
		require.NoError(t, os.CopyFS(elsewhere, os.DirFS(d.keys)))
		leaked := d.Authority
		asleep, revoked := d.enrolled(trust.RoleAP, "asleep"), d.enrolled(trust.RoleTablet, "stolen")
		unrecorded := forge(t, leaked, trust.RoleOperator, "issued")
		monitor := filepath.Join(elsewhere, "prometheus.pem")
		require.NoError(t, d.enrolled(trust.RoleMonitor, "prometheus").Save(monitor))
		require.NoError(t, os.Chmod(monitor, 0o640))
		d.must(d.asAdmin("credentials", "revoke", "tablet", "stolen"))
		token := d.must(d.asAdmin("credentials", "token", "tablet", "spare"))

		for step := trust.Step(1); step <= 3; step++ {
			d.must(d.asAdmin("keys", "rotate", d.keys))
			_, err := d.asAdmin("keys", "rotate", d.keys)
			require.ErrorContains(t, err, "origin1 has yet to take the last step")
			d.Stop(0)
			d.start()
			require.Contains(t, d.must(d.roadside("credentials", "renew", monitor)), step.String())
			if step == 2 {
				require.NoError(t, d.watches(unrecorded))
				for _, subject := range []originapi.Subject{{Role: trust.RoleAP, Name: "asleep"}, {Role: trust.RoleTablet, Name: "first"}} {
					require.Equal(t, http.StatusForbidden, wire.Status(d.watches(forge(t, leaked, subject.Role, subject.Name))), subject)
				}
			}
		}

		require.NoError(t, d.watches(asleep))
		require.NoError(t, d.watches(unrecorded))
		require.ErrorContains(t, d.watches(revoked), "is revoked")
		for _, name := range []string{"admin", "mallory"} {
			require.ErrorContains(t, d.watches(forge(t, leaked, trust.RoleOperator, name)), "not the one on record")
		}
		d.must(d.roadside("credentials", "enrol", token, filepath.Join(elsewhere, "spare.pem"), "--bundle", filepath.Join(elsewhere, trust.BundleFile)))
		copied := filepath.Join(elsewhere, trust.OperatorFile)
		log := d.must(d.roadside("audit", "--credential", copied))
		require.Regexp(t, `operator/issued .* renew .* not on record`, log)
		require.Regexp(t, `origin/origin1 .* keys .* generation 2 alone`, log)
		for path, mode := range map[string]os.FileMode{copied: 0, monitor: 0o640} {
			saved, err := trust.LoadCredential(path)
			require.NoError(t, err)
			require.Equal(t, d.Authority.Bundle.KeysID(), saved.Bundle.KeysID())
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, mode, info.Mode()&mode)
		}

		d.Stop(0)
		d.Configs[0].Authority = leaked
		d.Start(0)
		d.Await(func() error { return d.Failure(0, "give it the latest origin.pem") })
	})
}

func TestAfterALeakABackupIsRestoredUnderNewKeys(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		d, ctx, saved := newDesk(t), t.Context(), t.TempDir()
		first, err := trust.LoadCredential(filepath.Join(d.keys, trust.TabletFile))
		require.NoError(t, err)
		require.NoError(t, d.client.Register(ctx, []fleetapi.Site{{Name: "corner", StorageGB: 1, BackhaulMbps: 100}}))
		d.Authority = &trust.Authority{Bundle: d.Authority.Bundle.Public()} // The access point must not share the node's.
		d.enrol("corner")
		d.publish("film", 1)
		d.await(func(s *fleetapi.Status) bool { return s.Settled && s.Active != nil })
		_, err = backup.Save(ctx, d.Operator, d.Authority.Bundle, saved)
		require.NoError(t, err)
		intruder := d.enrolled(trust.RoleOperator, "mallory")
		parked, err := apapi.Dial(ctx, apapi.Config{Address: d.sites[0].config.Address, Trust: intruder})
		require.NoError(t, err)
		defer parked.Close()
		_, err = parked.Hello(ctx, apapi.Hello{})
		require.NoError(t, err)
		d.must(d.asAdmin("credentials", "revoke", "tablet", "first"))
		d.Await(func() error { return d.answersHello(first, http.StatusForbidden) })

		d.Stop(0)
		for range 3 {
			d.must(d.asAdmin("keys", "rotate", d.keys, "--force"))
		}
		bundle, err := trust.LoadBundle(filepath.Join(d.keys, trust.BundleFile))
		require.NoError(t, err)
		d.Configs[0].Dir = t.TempDir()
		_, err = origin.Restore(ctx, saved, d.Configs[0].Storage, bundle)
		require.NoError(t, err)
		d.start()

		d.must(d.asAdmin("credentials", "vouch"))
		require.ErrorContains(t, d.watches(intruder), "not the one on record")
		d.Await(func() error { return d.watches(first) }) // The origin opens once the access point has handed back its list.
		d.Await(func() error { return d.answersHello(first, 0) })
		_, err = parked.Hello(ctx, apapi.Hello{})
		require.ErrorContains(t, err, "retired authority", "on a connection from before")
		d.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == 1 })
	})
}

// answersHello fails unless the first access point answers a hello with this status, or welcomes it for 0 with a
// record that the caller accepts.
func (d *desk) answersHello(tablet *trust.Credential, want int) error {
	client, err := apapi.Dial(d.t.Context(), apapi.Config{Address: d.sites[0].config.Address, Trust: tablet})
	if err != nil {
		return err
	}
	defer client.Close()
	welcome, err := client.Hello(d.t.Context(), apapi.Hello{})
	switch {
	case wire.Status(err) != want || want == 0 && err != nil:
		return errors.Join(errors.New("not the answer that was wanted"), err)
	case want != 0:
		return nil
	}
	parts, err := client.Withheld(d.t.Context(), withheld.Version{})
	if len(parts) == 0 {
		return errors.Join(errors.New("it has no list"), err)
	}
	_, err = withhold.Verify(tablet.Bundle, parts)
	return errors.Join(err, fleetapi.VerifyRecord(tablet.Bundle, welcome.Record))
}
