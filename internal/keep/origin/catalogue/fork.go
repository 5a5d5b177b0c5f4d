package catalogue

import (
	"context"
	"maps"
	"regexp"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// Committed is the versions that a mirror had at some time. In their era, each leaves the catalogue only by a purge.
type Committed struct {
	Era uint32
	// Rows names each manifest's row of versions.
	Rows map[title.Hash]string
}

// Committed gives those that it has now.
func (c *Library) Committed() Committed {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return Committed{Era: c.mirror.cluster.rows[clusterName].value.Era, Rows: maps.Clone(c.manifests)}
}

// announceVersions tells OnCommit of those that some changes write. It leaves a damaged record for the tables to find.
func (c *mirror) announceVersions(events []*clientv3.Event) {
	c.mu.RLock()
	arrived := Committed{Era: c.cluster.rows[clusterName].value.Era, Rows: map[title.Hash]string{}}
	c.mu.RUnlock()
	clusters := newTable("cluster", func(_ string, value cluster, _ bool) { arrived.Era = max(arrived.Era, value.Era) })
	versions := newTable("version", func(name string, value version, present bool) {
		setOrDelete(arrived.Rows, value.Manifest, name, present)
	})
	for _, event := range events {
		key, deleted := string(event.Kv.Key), event.Type == clientv3.EventTypeDelete
		_ = clusters.apply(key, event.Kv.Value, 0, deleted)
		_ = versions.apply(key, event.Kv.Value, 0, deleted)
	}
	if len(arrived.Rows) > 0 {
		c.OnCommit(arrived)
	}
}

// Vanished gives the manifests of the versions that have left with no purge, as they do when a stale majority
// forks the history. The mirror must be current.
func (c *Library) Vanished(earlier Committed) (manifests []title.Hash) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	if earlier.Era != c.mirror.cluster.rows[clusterName].value.Era {
		return nil
	}
	for manifest, row := range earlier.Rows {
		if c.manifests[manifest] != "" {
			continue
		}
		name, digits, _ := strings.Cut(row, "\x00")
		number, err := strconv.ParseUint(digits, 16, 64)
		if err != nil { // It is a former manifest, whose version has a row of its own.
			continue
		}
		_, givenAgain := c.versions.rows[row]
		if givenAgain || c.title(name).Version < number {
			manifests = append(manifests, manifest)
		}
	}
	return manifests
}

// SetAside commits a new entry as withdrawn. The caller must have found its manifest on a majority of nodes since it
// raised the fence.
func (e *Edit) SetAside(ctx context.Context, fence Fence, tracks []chunk.TrackID) error {
	e.State, e.terms = originapi.Withdrawn, e.terms.Withdrew(e.stamp())
	record := e.catalogue.versions.put(versionName(e.Name, e.Version), e.versionRow(e.Manifest, tracks, e.earliestNow()))
	return e.write(ctx, []clientv3.Cmp{fence.holds}, record, e.logged(ctx, "withdraw", "version %d, set aside", e.Version))
}

// FirstWithdrawn gives the first name that matches a pattern, and is a withdrawn title's.
func (c *Library) FirstWithdrawn(pattern *regexp.Regexp) (first string, found bool) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	for name, entry := range c.titles.rows {
		matches := entry.value.State == originapi.Withdrawn && pattern.MatchString(name)
		if matches && (!found || name < first) {
			first, found = name, true
		}
	}
	return first, found
}
