package catalogue

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A damaged record makes a transaction's conditions fail on its own node alone, which then lacks the change. So
// a transaction whose conditions fail writes them down. A mirror that finds one of them false knows that it merely
// lost a race. Any other reads all records anew before it goes on, which finds the damage, and holds up requests.
const (
	// refused is the head's value after such a transaction.
	refused = "refused"
	// refusedKey then has its conditions.
	refusedKey = headKey + "/refused"
)

// condition is that the key has a revision or, with an End, that all up to that have earlier ones.
type condition struct {
	_        struct{} `cbor:",toarray"`
	Key, End []byte
	Revision int64
}

// refusalOf gives what a transaction writes if its conditions fail.
func refusalOf(conditions []clientv3.Cmp) []clientv3.Op {
	var noted []condition
	for _, cmp := range conditions {
		c := cmp.GetCompare()
		isRange := len(c.RangeEnd) > 0
		understood := isRange && c.Result == etcdserverpb.Compare_LESS || !isRange && c.Result == etcdserverpb.Compare_EQUAL
		if c.Target == etcdserverpb.Compare_MOD && understood && strings.HasPrefix(string(c.Key), root) {
			noted = append(noted, condition{Key: c.Key, End: c.RangeEnd, Revision: c.GetModRevision()})
		}
	}
	return []clientv3.Op{clientv3.OpPut(refusedKey, encodeValue(refusedKey, noted)), clientv3.OpPut(headKey, refused)}
}

// explainer finds the false one among the conditions that a refusal has written down.
type explainer struct {
	known revisions
	// culprits have each made a condition on a range false. The same few keys mostly do, which saves a search of all.
	culprits map[string]bool
}

func (e explainer) explain(written []byte) bool {
	var conditions []condition
	if decodeValue(refusedKey, written, &conditions) != nil {
		return false
	}
	for _, suspects := range []iter.Seq[string]{maps.Keys(e.culprits), maps.Keys(e.known)} {
		if slices.ContainsFunc(conditions, func(c condition) bool { return e.contradict(c, suspects) }) {
			return true
		}
	}
	return false
}

func (e explainer) contradict(c condition, suspects iter.Seq[string]) bool {
	first, end := string(c.Key), string(c.End)
	if end == "" {
		return e.known[first] != c.Revision
	}
	for key := range suspects {
		if key < first || key >= end {
			continue
		}
		if revision, exists := e.known[key]; exists && revision >= c.Revision {
			e.culprits[key] = true
			return true
		}
	}
	return false
}

// take applies what a watch has brought. It stops, and gives false, at a refusal that the mirror can't explain.
func (c *mirror) take(e explainer, events []*clientv3.Event) (explained bool, err error) {
	applied := 0
	for i, event := range events {
		if string(event.Kv.Key) != headKey || string(event.Kv.Value) != refused {
			continue
		}
		if i == 0 || string(events[i-1].Kv.Key) != refusedKey { // An earlier release writes down no conditions.
			return false, nil
		}
		err = c.apply(e.known, events[applied:i-1], event.Kv.ModRevision-1)
		applied = i - 1
		if err != nil || !e.explain(events[i-1].Kv.Value) {
			return false, err
		}
	}
	return true, c.apply(e.known, events[applied:], events[len(events)-1].Kv.ModRevision)
}
