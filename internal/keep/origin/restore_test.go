package origin_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestRestoreStartsAHigherEra(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		hosts := make(chan *origin.Host, 10)
		mount := func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
			hosts <- host
			return func(context.Context) error { return nil }, nil
		}
		old, ctx := origintest.Start(t, 1, mount), t.Context()
		host := <-hosts
		placement, err := host.PutBlob(ctx, []byte("a placement"))
		require.NoError(t, err)
		_, err = host.Etcd.Put(ctx, "fleet/active", placement.String())
		require.NoError(t, err)
		first := publish(old, "first", 1)
		require.NoError(t, old.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleOperator, Name: "gone"}))
		dir := t.TempDir()
		_, err = backup.Save(ctx, old.Operator, old.Authority.Bundle, dir)
		require.NoError(t, err)
		second := publish(old, "second", 2)
		_, err = backup.Save(ctx, old.Operator, old.Authority.Bundle, dir)
		require.NoError(t, err)
		old.Stop(0)
		_, err = origin.Restore(ctx, dir, old.Configs[0].Storage, old.Authority.Bundle)
		require.ErrorContains(t, err, "restore into a new folder")

		c := origintest.New(t, 3)
		_, err = origin.Restore(ctx, dir, c.Configs[0].Storage, c.Authority.Bundle)
		require.ErrorContains(t, err, "other keys")
		c.Authority = old.Authority
		c.Operator = c.Client(c.Credential(trust.RoleOperator, "test"))
		for i := range c.Configs {
			c.Configs[i].Authority, c.Configs[i].Mount = old.Authority, mount
		}
		era, err := origin.Restore(ctx, dir, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		require.Greater(t, era, host.Era)
		c.StartAll()
		c.AwaitHealed()
		c.Stop(0)
		requirePlays(t, c, "first", first)
		requirePlays(t, c, "second", second)
		for host = <-hosts; host.Self.Name == "origin1"; host = <-hosts {
		}
		require.Equal(t, era, host.Era)
		active, err := host.Etcd.Get(ctx, "fleet/active", clientv3.WithSerializable())
		require.NoError(t, err)
		require.Equal(t, placement.String(), string(active.Kvs[0].Value))
		data, err := c.Operator.Blob(ctx, placement)
		require.NoError(t, err)
		require.Equal(t, "a placement", string(data))
		_, err = c.Client(c.Credential(trust.RoleOperator, "gone")).Titles(ctx)
		require.ErrorContains(t, err, "revoked")
	})
}

func TestABackupIsMendedByTheNextAndRestoresWhatItCan(t *testing.T) {
	t.Parallel()
	c, ctx := origintest.Start(t, 1, nil), t.Context()
	first, second := publish(c, "first", 1), publish(c, "second", 2)
	entry, err := c.Operator.Title(ctx, "first")
	require.NoError(t, err)
	dir := t.TempDir()
	save := func() {
		_, err := backup.Save(ctx, c.Operator, c.Authority.Bundle, dir)
		require.NoError(t, err)
	}
	save()
	packs := filepath.Join(dir, "titles", "*.pack")
	for part, damage := range map[string]func(){
		"a chunk":       func() { flip(t, packs, first[3].Data[:32]) },
		"a slot":        func() { flip(t, packs, second[1].Hash[:]) },
		"a manifest":    func() { flip(t, packs, entry.Manifest[:]) },
		"pack headers":  func() { flip(t, packs, []byte("RSPK")) },
		"the snapshot":  func() { flip(t, filepath.Join(dir, "snapshot.cbor"), []byte("origin/title/")) },
		"all the packs": func() { require.NoError(t, os.RemoveAll(filepath.Dir(packs))) },
	} {
		damage()
		save()
		restored := origin.Storage{Dir: t.TempDir()}
		_, err = origin.Restore(ctx, dir, restored, c.Authority.Bundle)
		require.NoError(t, err, part)
		requireHolds(t, restored.Dir, slices.Concat(first, second))
	}

	flip(t, packs, first[3].Data[:32])
	c.Stop(0)
	wipe(t, c, 0)
	_, err = origin.Restore(ctx, dir, c.Configs[0].Storage, c.Authority.Bundle)
	require.ErrorIs(t, err, backup.ErrIncomplete)
	require.ErrorContains(t, err, `of "first"`)
	c.StartAll()
	requirePlays(t, c, "second", second)
	c.Publish(origintest.DraftOf("first", first), first[3:4])
	requirePlays(t, c, "first", first)
}

// A mounted part's records have no checksum of the catalogue's: only the peers can show the damage.
func TestAFlippedBitInAMountedPartsRecordIsRepaired(t *testing.T) {
	t.Parallel()
	var hosts [3]atomic.Pointer[origin.Host]
	c := origintest.Start(t, 3, func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		hosts[slices.Index(host.Peers, host.Self)].Store(host)
		return func(context.Context) error { return nil }, nil
	})
	_, err := hosts[2].Load().Etcd.Put(t.Context(), "fleet/active", "placement seven")
	require.NoError(t, err)
	c.AwaitHealed()
	c.Stop(2)
	flip(t, filepath.Join(c.Configs[2].Dir, "etcd/member/snap/db"), []byte("seven"))
	c.StartAll()
	active, err := hosts[2].Load().Etcd.Get(t.Context(), "fleet/active", clientv3.WithSerializable())
	require.NoError(t, err)
	require.Equal(t, "placement seven", string(active.Kvs[0].Value))
}
