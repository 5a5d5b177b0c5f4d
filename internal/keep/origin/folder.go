package origin

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outside"
)

// servedName is an empty file among the blobs of a folder that has served beside an outside etcd.
const servedName = "served"

var errNewFolder = errors.New("this node's folder is empty, etcd holds a cluster that has served from others, and no node with such a folder is ready. " +
	"Start one. If they are all lost, go on from what etcd has with roadside salvage --etcd. " +
	"To restore from a backup, or for a new cluster, stop every node and delete etcd's keys under " + outside.Prefix)

// checkFolder returns nil unless the node is on an empty folder, and nothing shows that an outside etcd is still its
// cluster's. That etcd may have gone back, or be one that a restore was to replace. And if every folder is empty, all
// objects seem lost. So an empty folder joins only a new era, or a node that is ready, or would be but for the quota.
func (s *service) checkFolder(ctx context.Context) error {
	if s.witness == nil || s.config.S3 != nil {
		return nil
	}
	path := filepath.Join(s.config.Dir, string(catalogue.Blobs), servedName)
	_, err := os.Stat(path)
	if err == nil {
		return nil
	}
	holds, err := s.stores.holdObjects(ctx)
	if err != nil {
		return err
	}
	served, err := s.eraHasServed(ctx)
	if err != nil {
		return err
	}
	ready := func(node originapi.Node) bool {
		return node.Problem == "" || node.Problem == catalogue.ErrQuota.Error()
	}
	if served && !holds && !slices.ContainsFunc(s.Nodes(ctx), ready) {
		s.witness.SetRefusal(errNewFolder)
		return errNewFolder
	}
	s.witness.SetRefusal(nil)
	err = durable.WriteFile(path, nil, 0o600)
	if err != nil { // A full disk must still serve, and its objects speak for it.
		s.config.Log.Warn("can't note that this folder has served", "error", err)
	}
	return nil
}

// eraHasServed goes by the layout, which an era's first node records. An earlier release recorded none.
func (s *service) eraHasServed(ctx context.Context) (bool, error) {
	layout, err := s.catalogue.Layout(ctx, func(layout catalogue.Layout) catalogue.Layout { return layout })
	if err != nil {
		return false, err
	}
	if layout.Era == 0 {
		return len(s.catalogue.Roots(catalogue.Titles))+len(s.catalogue.Roots(catalogue.Blobs)) > 0, nil
	}
	if layout.Nodes != catalogue.SomeNodes && layout.Nodes != len(s.group.All) {
		return false, s.checkLayout(ctx) // It names the flags.
	}
	return layout.Nodes != catalogue.SomeNodes, nil
}
