package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/pause"
)

var errOtherLayout = errors.New("this node's --peers or --s3 are not its cluster's")

// awaitStores returns nil once the node is known to keep objects where its cluster does.
func (s *service) awaitStores(ctx context.Context) error {
	for {
		err := s.checkLayout(ctx)
		if err == nil && s.stores.bucket() != nil {
			err = s.joinBucket(ctx)
		}
		if err == nil || errors.Is(err, errNotOurs) || errors.Is(err, errOtherLayout) {
			return err
		}
		if !pause.For(ctx, settleWait) {
			return ctx.Err()
		}
	}
}

// checkLayout compares the node's flags with those of the first node that started in this era.
func (s *service) checkLayout(ctx context.Context) error {
	own := catalogue.Layout{Era: s.catalogue.Era(), Nodes: len(s.group.All)}
	if s.config.S3 != nil {
		own.Nodes, own.Marker = 0, s.group.Self.Name
	}
	layout, err := s.catalogue.Layout(ctx, func(recorded catalogue.Layout) catalogue.Layout { return cmp.Or(recorded, own) })
	if err != nil || layout.Nodes == own.Nodes {
		return err
	}
	return fmt.Errorf("%w: it would keep titles %s, and the cluster keeps them %s", errOtherLayout, describeLayout(own), describeLayout(layout))
}

func describeLayout(layout catalogue.Layout) string {
	if layout.Nodes == 0 {
		return "in a bucket"
	}
	return "on the disks of " + english.Plural(layout.Nodes, "node", "")
}
