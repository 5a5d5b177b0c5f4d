package origin

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

var errOtherLayout = errors.New("this node's --peers or --s3 are not its cluster's")

// ownLayout is that which the node's flags give.
func (n *Node) ownLayout(era uint32) catalogue.Layout {
	if n.config.S3 != nil {
		return catalogue.Layout{Era: era, Marker: n.group.Self.Name}
	}
	return catalogue.Layout{Era: era, Nodes: len(n.group.All)}
}

// leavesOpen reports whether a node's layout may take the place of the recorded one.
func leavesOpen(recorded, own catalogue.Layout) bool {
	return recorded.Era == 0 || recorded.Nodes == catalogue.SomeNodes && own.Nodes > 0
}

func checkFits(own, layout catalogue.Layout) error {
	if layout.Nodes == own.Nodes || leavesOpen(layout, own) {
		return nil
	}
	return fmt.Errorf("%w: it would keep titles %s, and the cluster keeps them %s", errOtherLayout, describeLayout(own), describeLayout(layout))
}

func describeLayout(layout catalogue.Layout) string {
	if layout.Nodes == 0 {
		return "in a bucket"
	}
	if layout.Nodes == catalogue.SomeNodes {
		return "on its nodes' disks"
	}
	return "on the disks of " + english.Plural(layout.Nodes, "node", "")
}

// layout is that of an era which is prepared in this storage.
func (s Storage) layout(era uint32) catalogue.Layout {
	if s.S3 != nil {
		return catalogue.Layout{Era: era}
	}
	return catalogue.Layout{Era: era, Nodes: catalogue.SomeNodes}
}

// checkStores returns nil if a salvage has been given the stores of the cluster that it salvages. It strikes from
// the catalogue what it does not find there.
func (r Refounding) checkStores(ctx context.Context, stores *stores, records *catalogue.Catalogue, snapshot originapi.Snapshot) error {
	layout, err := records.ReadLayout(ctx, snapshot.Era)
	if err != nil {
		return err
	}
	recorded := layout.Era != 0 // An earlier release recorded none.
	if recorded && (layout.Nodes == 0) != (r.S3 != nil) {
		return fmt.Errorf("the cluster keeps titles %s: give salvage --s3 just as the nodes have it", describeLayout(layout))
	}
	if recorded && r.S3 == nil || r.TakeBucket || len(snapshot.Manifests)+len(snapshot.Blobs) == 0 {
		return nil
	}
	found, err := stores.holdObjects(ctx)
	if err != nil || found {
		return err
	}
	return errors.New("none of the cluster's objects is here: give salvage --s3 just as the nodes have it. If they are all lost for good, add --take-bucket")
}
