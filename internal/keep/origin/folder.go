package origin

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/nodefile"
	"velmora.example/roadside.git/internal/keep/origin/outside"
)

// servedName is an empty file among the blobs of a folder that has served beside an outside etcd.
const servedName = "served"

// folder is the outside.Folder of a node.
type folder struct {
	node  *Node
	empty atomic.Bool
	// staged is set until etcd has been seen in the era of a restored folder.
	staged atomic.Pointer[staged]
}

func (n *Node) openWitness(ctx context.Context) (*outside.Witness, error) {
	c, f := &n.config, &folder{node: n}
	config := outside.Config{
		Etcd: *c.Etcd, Group: n.group, Path: c.witnessPath(), Folder: f, Bucket: c.S3 != nil,
		TrustDisk: c.TrustDisk, TrustWord: c.TrustWord, Log: c.Log,
	}
	restored, err := readStaged(c.Dir, c.Authority.Bundle)
	if err != nil {
		return nil, err
	}
	if restored.path != "" {
		config.Restored = restored.Era
		f.staged.Store(&restored)
	}
	err = f.open(ctx)
	if err != nil {
		return nil, err
	}
	return outside.OpenWitness(config)
}

func (s Storage) witnessPath() string { return filepath.Join(s.Dir, nodefile.Witness) }

func (s Storage) servedPath() string {
	return filepath.Join(s.Dir, string(catalogue.Blobs), servedName)
}

// checkEmbeds returns nil unless the folder's only metadata is in an outside etcd. A cluster that was founded on it
// would take its titles for leftovers.
func (s Storage) checkEmbeds() error {
	_, err := os.Stat(s.servedPath())
	if err != nil || durable.HasAny(s.Dir, nodefile.State, nodefile.Etcd, nodefile.Staged) {
		return nil //nolint:nilerr // It has not served beside one.
	}
	return fmt.Errorf("the cluster of %s has an outside etcd: give the node its --etcd. To move it to an embedded one, back it up and restore it on empty folders", s.Dir)
}

func (f *folder) open(ctx context.Context) error {
	_, err := os.Stat(f.node.config.servedPath())
	if err == nil || f.node.config.S3 != nil {
		return nil
	}
	holds, err := f.node.stores.holdObjects(ctx)
	f.empty.Store(true)
	if holds {
		f.Join()
	}
	return err
}

func (f *folder) Empty() bool { return f.empty.Load() }

func (f *folder) Join() {
	err := durable.WriteFile(f.node.config.servedPath(), nil, 0o600)
	if err != nil { // A full disk must still serve, and its objects speak for it.
		f.node.config.Log.Warn("can't note that this folder has served", "error", err)
	}
	f.empty.Store(false)
}

// Inspect goes by the layout, which an era's first node records. An earlier release recorded none.
func (f *folder) Inspect(ctx context.Context, etcd *clientv3.Client, era uint32) (served bool, err error) {
	if restored := f.staged.Load(); restored != nil {
		err = restored.check(era, true)
	}
	if err != nil {
		return false, err
	}
	f.staged.Store(nil)
	records := catalogue.New(etcd, new(trust.Revocations))
	records.Outside = true
	layout, err := records.ReadLayout(ctx, era)
	if err != nil {
		return false, err
	}
	if layout.Era == 0 {
		return records.NamesObjects(ctx)
	}
	return layout.Nodes != catalogue.SomeNodes, checkFits(f.node.ownLayout(era), layout)
}
