package member

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/origin/member/admit"
)

// inspect looks, while etcd is stopped, for damage that would end the process once it ran, and for
// files that are older than the rest of the folder.
func (f folder) inspect(s state) error {
	if s.Phase != admit.Voter {
		return nil
	}
	end, err := f.checkLog(s)
	if err != nil {
		return err
	}
	applied, err := inspectDatabase(datadir.ToBackendFileName(f.etcd()), s.Nodes)
	if err == nil && applied > end.Index {
		return errors.New("etcd's database is ahead of its log")
	}
	return err
}

// inspectRunning reads a running etcd's database as a start would, with no help from etcd.
func (m *Member) inspectRunning(live *running) (err error) {
	for range rereads {
		err = live.inspect(m.saved().Nodes)
		if err == nil || shortage(err) {
			return err
		}
	}
	err = fmt.Errorf("%w: %w", ErrDamaged, err)
	live.ledger.fail(err)
	return err
}

func (live *running) inspect(nodes []string) error {
	server := live.server.Server
	// While a reader is open, bbolt reuses no page of its transaction, or of a later one.
	reader := server.Backend().ConcurrentReadTx()
	defer reader.RUnlock()
	before := live.stored.Load()
	applied, err := inspectDatabase(server.Cfg.BackendPath(), nodes)
	if err != nil {
		return err
	}
	if applied < before {
		return fmt.Errorf("etcd's database has gone back from entry %d to %d", before, applied)
	}
	live.stored.CompareAndSwap(before, applied)
	return nil
}

// inspectDatabase checks every page and record, and gives the last entry of the log that they reflect.
func inspectDatabase(path string, nodes []string) (applied uint64, err error) {
	err = readDatabase(path, func(bucket, key, value []byte) error {
		if !soundRecord(bucket, key, value, nodes) {
			return fmt.Errorf("the record %.60q of %q is damaged: %.200q", key, bucket, value)
		}
		if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
			applied = binary.BigEndian.Uint64(value)
		}
		return nil
	})
	return applied, err
}

// storedEra gives the era of the catalogue in a stopped etcd's database, or 0 if that can't be told.
func (f folder) storedEra() (era uint32) {
	// Damage is for inspect to report.
	_ = readDatabase(datadir.ToBackendFileName(f.etcd()), func(bucket, _, value []byte) error {
		var record mvccpb.KeyValue
		if bytes.Equal(bucket, schema.Key.Name()) && proto.Unmarshal(value, &record) == nil {
			era = max(era, catalogue.EraIn(&record))
		}
		return nil
	})
	return era
}
