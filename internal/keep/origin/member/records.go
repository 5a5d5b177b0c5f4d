package member

import (
	"bytes"
	"encoding/json"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// The ledger covers only the keys. etcd's own records have no checksums, and it panics on one that it
// can't parse, also in a database that a peer has sent. So each is checked against the form that etcd gives it.

const (
	numberBytes = 8
	// A revision is two numbers with an underscore between them. A deletion's has one more byte.
	revisionBytes = 2*numberBytes + 1
)

func soundRecord(bucket, key, value []byte, nodes []string) bool {
	switch string(bucket) {
	case schema.Key.String():
		return soundRevision(key, value)
	case schema.Members.String():
		return soundMember(key, value, nodes)
	case schema.MembersRemoved.String():
		_, err := types.IDFromString(string(key))
		return err == nil
	case schema.Lease.String():
		return len(key) == numberBytes && proto.Unmarshal(value, new(leasepb.Lease)) == nil
	case schema.Alarm.String():
		return proto.Unmarshal(key, new(etcdserverpb.AlarmMember)) == nil
	case schema.Meta.String(), schema.Cluster.String(), schema.Auth.String():
		return soundSetting(key, value)
	}
	return false // The origin has no users or roles in etcd.
}

func soundSetting(key, value []byte) bool {
	switch string(key) {
	case string(schema.MetaConsistentIndexKeyName), string(schema.MetaTermKeyName), string(schema.AuthRevisionKeyName):
		return len(value) == numberBytes
	case string(schema.ScheduledCompactKeyName), string(schema.FinishedCompactKeyName):
		return isRevision(value)
	case string(schema.MetaConfStateName), string(schema.ClusterDowngradeKeyName):
		return json.Valid(value)
	case string(schema.ClusterClusterVersionKeyName), string(schema.MetaStorageVersionName):
		return isRelease(string(value))
	}
	return false
}

func isRelease(text string) bool {
	for _, release := range version.AllVersions {
		if release.String() == text {
			return true
		}
	}
	return false
}

func isRevision(encoded []byte) bool {
	return len(encoded) == revisionBytes && encoded[numberBytes] == '_'
}

// soundRevision compares the two places in which a record's revision is stored. A deletion has only one.
func soundRevision(key, value []byte) bool {
	var record mvccpb.KeyValue
	revision := key[:min(len(key), revisionBytes)]
	if !isRevision(revision) || proto.Unmarshal(value, &record) != nil {
		return false
	}
	return mvcc.IsTombstone(key) || bytes.Equal(key, revision) && record.ModRevision == mvcc.BytesToRev(key).Main
}

func soundMember(key, value []byte, nodes []string) bool {
	var member membership.Member
	decoder := json.NewDecoder(bytes.NewReader(value))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&member)
	if err != nil || member.ID.String() != string(key) || len(member.PeerURLs) != 1 {
		return false
	}
	// A salvage knows no nodes if the folder's state is lost, and keeps no member.
	return len(nodes) == 0 || slices.Contains(nodes, member.PeerURLs[0])
}
