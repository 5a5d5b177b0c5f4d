package fleet_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/tablet"
)

// newCorner is a desk with one access point and one title.
func newCorner(t *testing.T) *desk {
	d := newDesk(t)
	require.NoError(t, d.client.Register(t.Context(), []fleetapi.Site{{Name: "corner", StorageGB: 1, BackhaulMbps: 100}}))
	d.Authority = &trust.Authority{Bundle: d.Authority.Bundle.Public()} // The access point must not share the node's.
	d.enrol("corner")
	d.publish("film", 1)
	return d
}

// parkedAt is a Locator that knows its access point, so the tablet says nothing to it while it is idle.
type parkedAt string

func (p parkedAt) Locate(ctx context.Context, visit func(context.Context, tablet.Contact)) {
	visit(ctx, tablet.Contact{Address: string(p)})
}

// park runs a tablet with no cellular at the first access point, and gives a function that begins a title.
func (d *desk) park(credential *trust.Credential) (begin func() error) {
	device, err := tablet.New(tablet.Config{Bundle: credential.AsBundle(), Locator: parkedAt(d.sites[0].config.Address), Physics: tablet.DefaultPhysics()})
	require.NoError(d.t, err)
	var running sync.WaitGroup
	d.t.Cleanup(running.Wait)
	running.Go(func() { _ = device.Run(d.t.Context()) })
	return func() error {
		ctx, cancel := context.WithTimeout(d.t.Context(), time.Second)
		defer cancel()
		view, err := device.Open(ctx, tablet.Start{Title: "film"})
		if err == nil {
			view.Close()
		}
		return err
	}
}

// rotate takes one step, once the access points that are up have taken the last.
func (d *desk) rotate() {
	d.Await(func() error {
		_, err := d.asAdmin("keys", "rotate", d.keys)
		return err
	})
	d.Stop(0)
	d.start()
}

func (d *desk) restore(saved string) {
	d.Stop(0)
	d.Configs[0].Dir = d.t.TempDir()
	_, err := origin.Restore(d.t.Context(), saved, d.Configs[0].Storage, d.Authority.Bundle)
	require.NoError(d.t, err)
	d.start()
}

func (d *desk) awaitOnRecord(role trust.Role, name string, step trust.Step) {
	d.t.Helper()
	want := originapi.Holder{Subject: originapi.Subject{Role: role, Name: name}, KeyStep: step}
	d.Await(func() error {
		holders, err := d.Operator.Holders(d.t.Context())
		for _, holder := range holders {
			if holder == want {
				return nil
			}
		}
		return fmt.Errorf("%v lacks %v (%w)", holders, want, err)
	})
}

func TestAParkedTabletFollowsARotation(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		d := newCorner(t)
		begin := d.park(d.enrolled(trust.RoleTablet, "bus"))
		d.Await(begin)
		for step := trust.Step(1); step <= 2; step++ {
			d.rotate()
			d.awaitOnRecord(trust.RoleAP, "corner", step)
		}
		d.Await(begin)
		d.awaitOnRecord(trust.RoleTablet, "bus", 2)
	})
}

func TestDevicesMendTheRecordAfterARestore(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		d, saved := newCorner(t), t.TempDir()
		_, err := backup.Save(t.Context(), d.Operator, d.Authority.Bundle, saved)
		require.NoError(t, err)
		d.rotate()
		d.awaitOnRecord(trust.RoleAP, "corner", 1)
		parked, replaced := d.enrolled(trust.RoleTablet, "parked"), d.enrolled(trust.RoleTablet, "replaced")

		d.restore(saved)
		d.enrolled(trust.RoleTablet, "replaced")
		d.awaitOnRecord(trust.RoleAP, "corner", 1)
		d.Await(func() error { return d.answersHello(replaced, http.StatusForbidden) })
		d.Await(d.park(parked))
		d.awaitOnRecord(trust.RoleTablet, "parked", 1)
	})
}

func TestRotateTakesAStepOrSaysThatItTookNone(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		d := newDesk(t)
		nodes := filepath.Join(d.keys, trust.AuthorityFile)
		require.NoError(t, os.WriteFile(nodes, nil, 0o600))
		said, err := d.asAdmin("keys", "rotate", d.keys)
		require.ErrorContains(t, err, "No new step was taken")
		require.NotContains(t, said+err.Error(), "ends the rotation")

		require.NoError(t, os.Remove(nodes)) // It was moved to the node.
		require.Contains(t, d.must(d.asAdmin("keys", "rotate", d.keys)), trust.Step(1).String())
		require.NoError(t, os.Remove(nodes))
		_, err = d.asAdmin("keys", "rotate", d.keys)
		require.ErrorContains(t, err, "restart it with the new origin.pem")
		require.FileExists(t, nodes)
	})
}
