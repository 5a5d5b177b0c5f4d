package backup

import (
	"errors"
	"fmt"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	format = 1
	// mostSnapshotBytes is ample, since a snapshot lists titles and holds none of their chunks.
	mostSnapshotBytes = 1 << 30
)

var (
	errOtherCluster = errors.New("it is the backup of a cluster with other keys")
	errDamaged      = errors.New("is damaged")
)

// envelope is a snapshot's file.
type envelope struct {
	Format   int
	Cluster  string
	Digest   title.Hash
	Snapshot []byte
}

// WriteSnapshot writes a snapshot's file in one durable step.
func WriteSnapshot(path string, bundle *trust.Bundle, snapshot originapi.Snapshot) error {
	inner, err := wire.CBOR.Marshal(snapshot)
	if err != nil {
		return err
	}
	data, err := wire.CBOR.Marshal(envelope{Format: format, Cluster: bundle.Fingerprint(), Digest: title.Sum(inner), Snapshot: inner})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

// ReadSnapshot reads a snapshot's file, and checks that it is whole and of this cluster.
func ReadSnapshot(path string, bundle *trust.Bundle) (snapshot originapi.Snapshot, err error) {
	data, err := durable.ReadFile(path, mostSnapshotBytes)
	if err != nil {
		return snapshot, err
	}
	var e envelope
	err = wire.CBOR.Unmarshal(data, &e)
	switch {
	case err == nil && e.Format > format:
		return snapshot, fmt.Errorf("%s has format %d, which is newer than this program's %d", path, e.Format, format)
	case err != nil || title.Sum(e.Snapshot) != e.Digest:
		return snapshot, fmt.Errorf("%s %w", path, errDamaged)
	case e.Cluster != bundle.Fingerprint():
		return snapshot, fmt.Errorf("%s: %w", path, errOtherCluster)
	}
	err = wire.CBOR.Unmarshal(e.Snapshot, &snapshot)
	return snapshot, err
}
