package catalogue

import (
	"fmt"

	"velmora.example/roadside.git/internal/api/originapi"
)

// Each snapshot has a record of how far its era had come, as a revision of etcd. A cluster that is founded on it keeps
// that record as it does any other. So its own snapshots say how much of each earlier era it goes on from.

func extentKey(era uint32) string { return fmt.Sprint(root, "extent/", era) }

func extentRecord(era uint32, revision int64) originapi.Record {
	return originapi.Record{Key: []byte(extentKey(era)), Value: []byte(encodeValue(extentKey(era), revision))}
}

// ExtentIn gives how much of an era a snapshot's records go on from. It is 0 for none, or if an earlier release made that era's snapshot.
func ExtentIn(records []originapi.Record, era uint32) (revision int64, err error) {
	key := extentKey(era)
	for _, record := range records {
		if string(record.Key) == key {
			err = decodeValue(key, record.Value, &revision)
		}
	}
	return revision, err
}
