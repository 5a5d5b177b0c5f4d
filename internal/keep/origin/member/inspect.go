package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// inspect looks, while etcd is stopped, for damage that would end the process once it ran, and for
// files that are older than the rest of the folder, or are not those of the state's node.
func (f folder) inspect(s state) error {
	if s.Phase != admit.Voter {
		return nil
	}
	log, err := f.checkLog(s)
	if err != nil {
		return err
	}
	found, err := inspectDatabase(datadir.ToBackendFileName(f.etcd()), atRest, s.Nodes)
	owner, listed := found.members[log.node]
	self, known := s.url()
	switch {
	case err != nil:
		return err
	case found.applied > log.end().Index:
		return errors.New("etcd's database is ahead of its log")
	case listed && known && owner != self:
		return fmt.Errorf("etcd's files are those of the node at %s", owner)
	}
	return nil
}

// inspectRunning reads a running etcd's database as a start would, with no help from etcd.
func (c *checker) inspectRunning(live *running) (err error) {
	for range rereads {
		err = live.inspect(c.self.saved().Nodes)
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
	hold := func() func() { return server.Backend().ConcurrentReadTx().RUnlock }
	before := live.stored.Load()
	found, err := inspectDatabase(server.Cfg.BackendPath(), hold, nodes)
	if err != nil {
		return err
	}
	if found.applied < before {
		return fmt.Errorf("etcd's database has gone back from entry %d to %d", before, found.applied)
	}
	live.stored.CompareAndSwap(before, found.applied)
	return nil
}

// findings is what a sound database says of itself.
type findings struct {
	// applied is the last entry of the log that it reflects.
	applied uint64
	// members has each member's URL by its ID.
	members map[uint64]string
}

// inspectDatabase checks every page and record.
func inspectDatabase(path string, hold pin, nodes []string) (found findings, err error) {
	found.members = map[uint64]string{}
	err = readDatabase(path, hold, func(bucket, key, value []byte) error {
		if !soundRecord(bucket, key, value, nodes) {
			return fmt.Errorf("the record %.60q of %q is damaged: %.200q", key, bucket, value)
		}
		if bytes.Equal(key, schema.MetaConsistentIndexKeyName) {
			found.applied = binary.BigEndian.Uint64(value)
		}
		var member membership.Member
		if bytes.Equal(bucket, schema.Members.Name()) && json.Unmarshal(value, &member) == nil {
			found.members[uint64(member.ID)] = member.PeerURLs[0]
		}
		return nil
	})
	return found, err
}

// storedEra gives the era of the catalogue in a stopped etcd's database, or 0 if that can't be told.
func (f folder) storedEra() (era uint32) {
	// Damage is for inspect to report.
	_ = readDatabase(datadir.ToBackendFileName(f.etcd()), atRest, func(bucket, _, value []byte) error {
		var record mvccpb.KeyValue
		if bytes.Equal(bucket, schema.Key.Name()) && proto.Unmarshal(value, &record) == nil {
			era = max(era, catalogue.EraIn(&record))
		}
		return nil
	})
	return era
}
