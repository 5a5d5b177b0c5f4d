package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// lockWait bounds the wait for the database's lock, which is free while etcd is stopped.
const lockWait = time.Second

// inspect looks, while etcd is stopped, for damage that would end the process once it ran, and for
// files that are older than the rest of the folder.
func (f folder) inspect(s state) (err error) {
	if s.Phase != voter {
		return nil
	}
	end, err := f.checkLog(s.Applied)
	if err != nil {
		return err
	}
	defer catchPanic(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // A wrong page number points outside the mapped file.
	db, err := bbolt.Open(datadir.ToBackendFileName(f.etcd()), 0o600, &bbolt.Options{ReadOnly: true, Timeout: lockWait})
	if err != nil {
		return fmt.Errorf("etcd's database: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			return walk(bucket, func(key, value []byte) error {
				switch {
				case bytes.Equal(name, schema.Key.Name()):
					return checkRevision(key, value)
				case bytes.Equal(name, schema.Members.Name()):
					return checkMember(key, value, s.Nodes)
				case bytes.Equal(key, schema.MetaConsistentIndexKeyName) && binary.BigEndian.Uint64(value) > end.Index:
					return errors.New("etcd's database is ahead of its log")
				}
				return nil
			})
		})
	})
}

// walk visits a bucket's keys, and checks that they are in order and that a search finds each.
func walk(bucket *bbolt.Bucket, visit func(key, value []byte) error) error {
	var previous []byte
	return bucket.ForEach(func(key, value []byte) error {
		found, _ := bucket.Cursor().Seek(key)
		if bytes.Compare(previous, key) >= 0 || !bytes.Equal(found, key) {
			return errors.New("the keys in etcd's database are out of order")
		}
		previous = key
		return visit(key, value)
	})
}

// checkRevision compares the two places in which a record's revision is stored. A deletion has only one.
func checkRevision(key, value []byte) error {
	var record mvccpb.KeyValue
	err := proto.Unmarshal(value, &record)
	if err != nil {
		return fmt.Errorf("a record in etcd's database: %w", err)
	}
	revision := mvcc.BytesToRev(key).Main
	if !mvcc.IsTombstone(key) && record.ModRevision != revision {
		return fmt.Errorf("the record %q is filed under revision %d, not %d", record.Key, revision, record.ModRevision)
	}
	return nil
}

func checkMember(key, value []byte, nodes []string) error {
	var member membership.Member
	err := json.Unmarshal(value, &member)
	if err != nil || member.ID.String() != string(key) || len(member.PeerURLs) != 1 || !slices.Contains(nodes, member.PeerURLs[0]) {
		return fmt.Errorf("etcd's database has a member that is no node: %q", value)
	}
	return nil
}
