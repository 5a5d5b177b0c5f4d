package origin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/backup"
	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/origin/member"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
)

// eraEpoch is where the clock's eras start, so that they fit in 32 bits until the 2160s.
var eraEpoch = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

// snapshot gives what a backup holds beside the objects.
func (s *service) snapshot(r *http.Request) (originapi.Snapshot, error) {
	snapshot, err := s.catalogue.Snapshot(r.Context())
	if s.member != nil {
		snapshot.FoundedAt = s.member.FoundedAt()
	}
	return snapshot, err
}

// Restore fills the new folder of an origin's first node from a backup. The cluster that is then
// started has the backup's titles and placements, in the era that Restore returns. With
// backup.ErrIncomplete, it has all but the damaged objects.
func Restore(ctx context.Context, from string, to Storage, bundle *trust.Bundle) (uint32, error) {
	for _, name := range []string{"member.json", "etcd"} {
		if _, err := os.Stat(filepath.Join(to.Dir, name)); err == nil {
			return 0, fmt.Errorf("%s has been used by an origin node: restore into a new folder", to.Dir)
		}
	}
	stores, err := to.open(ctx)
	if err != nil {
		return 0, err
	}
	defer stores.Close()
	snapshot, unpackErr := backup.Unpack(ctx, from, bundle, stores.titles, stores.blobs)
	if unpackErr != nil && !errors.Is(unpackErr, backup.ErrIncomplete) {
		return 0, unpackErr
	}
	era, err := stage(to.Dir, bundle, snapshot)
	if err == nil && unpackErr != nil {
		err = fmt.Errorf("%w\nAll the rest is restored in %s: start the origin, and publish those titles again", unpackErr, to.Dir)
	}
	return era, err
}

// Salvage turns a stopped node's folder into that of a new origin's first node, as Restore does
// from a backup. What was acknowledged without this node is lost. It returns the new era.
func Salvage(ctx context.Context, storage Storage, bundle *trust.Bundle) (era uint32, err error) {
	stores, err := storage.open(ctx)
	if err != nil {
		return 0, err
	}
	defer stores.Close()
	err = member.Salvage(ctx, storage.Dir, func(etcd *clientv3.Client, foundedAt int64) error {
		snapshot, err := catalogue.New(etcd, new(trust.Revocations)).Snapshot(ctx)
		if err != nil {
			return err
		}
		// The folder may hold a restore, which must not be replaced by nothing.
		if snapshot.Era == 0 {
			return fmt.Errorf("%s holds no catalogue to salvage: its cluster was never founded", storage.Dir)
		}
		snapshot.FoundedAt = foundedAt
		era, err = stage(storage.Dir, bundle, snapshot)
		return err
	})
	return era, err
}

func stage(dir string, bundle *trust.Bundle, snapshot originapi.Snapshot) (uint32, error) {
	// The same backup may have been restored before, and nothing but the clock knows of that.
	snapshot.Era = max(snapshot.Era+1, uint32(max(time.Since(eraEpoch), 0)/time.Second))
	return snapshot.Era, backup.WriteSnapshot(filepath.Join(dir, member.StagedName), bundle, snapshot)
}

// staged is what a cluster is founded on: a restored snapshot, or nothing, in era 1.
type staged struct {
	originapi.Snapshot
	path string
}

func readStaged(dir string, bundle *trust.Bundle) (staged, error) {
	path := filepath.Join(dir, member.StagedName)
	snapshot, err := backup.ReadSnapshot(path, bundle)
	if errors.Is(err, fs.ErrNotExist) {
		return staged{Snapshot: originapi.Snapshot{Era: 1}}, nil
	}
	return staged{Snapshot: snapshot, path: path}, err
}

// finish removes the staged file once the cluster has been founded on it.
func (s staged) finish(era uint32) error {
	if s.path == "" {
		return nil
	}
	if era != s.Era {
		return errors.New("this folder was restored from a backup, but its cluster was founded without it: " +
			"restore into node 1's folder, and start the other nodes on empty ones")
	}
	return errors.Join(os.Remove(s.path), durable.SyncDir(filepath.Dir(s.path)))
}
