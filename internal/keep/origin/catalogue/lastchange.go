package catalogue

import (
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"velmora.example/roadside.git/internal/api/originapi"
)

// LastActionIn gives the time of the last entry of the audit log among a snapshot's records. It is zero if they have none.
func LastActionIn(records []originapi.Record) time.Time {
	var index auditIndex
	for _, record := range records {
		record = forRestore(record)
		_ = index.add(&mvccpb.KeyValue{Key: record.Key, Value: record.Value}, false) // An earlier entry will do.
	}
	if len(index.entries) == 0 {
		return time.Time{}
	}
	return time.Unix(0, index.entries[len(index.entries)-1].time)
}
