package member

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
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

	"velmora.example/roadside.git/internal/origin/catalogue"
	"velmora.example/roadside.git/internal/origin/member/admit"
)

// lockWait bounds the wait for the database's lock, which is free while etcd is stopped.
const lockWait = time.Second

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
	return readDatabase(datadir.ToBackendFileName(f.etcd()), func(bucket, key, value []byte) error {
		switch {
		case bytes.Equal(bucket, schema.Key.Name()):
			return checkRevision(key, value)
		case bytes.Equal(bucket, schema.Members.Name()):
			return checkMember(key, value, s.Nodes)
		case bytes.Equal(key, schema.MetaConsistentIndexKeyName) && binary.BigEndian.Uint64(value) > end.Index:
			return errors.New("etcd's database is ahead of its log")
		}
		return nil
	})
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

// readDatabase checks a database's structure, and then visits its records.
func readDatabase(path string, visit func(bucket, key, value []byte) error) (err error) {
	defer catchPanic(&err)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // A file that is cut short ends before its mapping.
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("etcd's database: %w", err)
	}
	defer file.Close()
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: lockWait})
	if err != nil {
		return fmt.Errorf("etcd's database: %w", err)
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error {
		root, pageBytes := tx.Cursor().Bucket(), uint64(db.Info().PageSize)
		all := pages{file: file, pageBytes: pageBytes, count: uint64(tx.Size()) / pageBytes, reached: map[uint64]bool{}}
		_, err := all.checkTree(uint64(root.Root()), bucketValue)
		if err != nil {
			return fmt.Errorf("etcd's database: %w", err)
		}
		return walk(root, func(name, _ []byte) error {
			return walk(tx.Bucket(name), func(key, value []byte) error { return visit(name, key, value) })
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
