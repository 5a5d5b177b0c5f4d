package backup

import (
	"errors"
	"fmt"
	"path/filepath"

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
	errNewer        = errors.New("which is newer than this program's")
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
	e, err := readEnvelope(path, bundle)
	if err == nil {
		err = wire.CBOR.Unmarshal(e.Snapshot, &snapshot)
	}
	return snapshot, err
}

// readEnvelope gives it with errNewer and errOtherCluster too.
func readEnvelope(path string, bundle *trust.Bundle) (e envelope, err error) {
	data, err := durable.ReadFile(path, mostSnapshotBytes)
	if err != nil {
		return e, err
	}
	err = wire.CBOR.Unmarshal(data, &e)
	switch {
	case err == nil && e.Format > format:
		return e, fmt.Errorf("%s has format %d, %w %d", path, e.Format, errNewer, format)
	case err != nil || title.Sum(e.Snapshot) != e.Digest:
		return e, fmt.Errorf("%s %w", path, errDamaged)
	case e.Cluster != bundle.Fingerprint():
		return e, fmt.Errorf("%s: %w", path, errOtherCluster)
	}
	return e, nil
}

// readSaved is ReadSnapshot for a file of a backup. The digest covers neither Format nor Cluster, but the latest
// snapshot is there twice, and its twin shows if those are damaged.
func readSaved(dir, name string, bundle *trust.Bundle) (originapi.Snapshot, error) {
	path := filepath.Join(dir, name)
	snapshot, err := ReadSnapshot(path, bundle)
	if !errors.Is(err, errNewer) && !errors.Is(err, errOtherCluster) {
		return snapshot, err
	}
	doubted, _ := readEnvelope(path, bundle)
	others, _ := kept(dir) // With none, the error stands.
	for _, other := range append(others, Latest) {
		twin, err := readEnvelope(filepath.Join(dir, other), bundle)
		if err == nil && twin.Digest == doubted.Digest {
			return snapshot, fmt.Errorf("%s %w", path, errDamaged)
		}
	}
	return snapshot, err
}
