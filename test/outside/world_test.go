//go:build linux

package outside

import (
	"context"

	"velmora.example/roadside.git/internal/lab/netns"
)

// world is this process's one network. Towns take turns on it, so each has the same addresses.
var world network

type network struct {
	*netns.Network
	hosts []*netns.Host
}

// machine gives a town's next host, with a new disk at dir.
func (w *network) machine(ctx context.Context, index int, dir string) (host *netns.Host, disk netns.Disk, err error) {
	if w.Network == nil {
		if w.Network, err = netns.New(ctx); err != nil {
			return nil, "", err
		}
		// Partitions are between nodes. Clients reach both sides, and so hear what each side says.
		if err := rule(ctx, "add pref 1 iif lo lookup main"); err != nil {
			return nil, "", err
		}
	}
	if index == len(w.hosts) {
		if host, err = w.AddHost(ctx); err != nil {
			return nil, "", err
		}
		w.hosts = append(w.hosts, host)
	}
	disk, err = w.AddDisk(ctx, dir)
	return w.hosts[index], disk, err
}
