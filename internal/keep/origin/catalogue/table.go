package catalogue

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
)

// Both formats are read alike. The second marks a catalogue that may have held titles.
const valueFormat, heldFormat = 1, 2

// ErrDamaged means that a value in etcd failed its checksum. etcd's database has none of its own.
var ErrDamaged = errors.New("a catalogue record fails its checksum")

// A value is a format byte, CBOR, and a checksum that also covers the key.
func encodeValue(key string, v any) string { return encodeAs(valueFormat, key, v) }

func encodeAs(format byte, key string, v any) string {
	body, err := wire.CBOR.Marshal(v)
	if err != nil {
		panic(err) // The catalogue's own types always encode.
	}
	value := append([]byte{format}, body...)
	return string(binary.BigEndian.AppendUint32(value, checksum(key, value)))
}

// moved gives an intact value under another key.
func moved(value []byte, key string) originapi.Record {
	body := slices.Clip(value[:len(value)-crc32.Size])
	return originapi.Record{Key: []byte(key), Value: binary.BigEndian.AppendUint32(body, checksum(key, body))}
}

func decodeValue(key string, value []byte, v any) error {
	if !intact(key, value) {
		return fmt.Errorf("%q: %w", key, ErrDamaged)
	}
	if value[0] > heldFormat {
		return fmt.Errorf("the record %q has format %d, which is newer than this program's %d", key, value[0], heldFormat)
	}
	return wire.CBOR.Unmarshal(value[1:len(value)-crc32.Size], v)
}

func intact(key string, value []byte) bool {
	end := len(value) - crc32.Size
	return end >= 1 && binary.BigEndian.Uint32(value[end:]) == checksum(key, value[:end])
}

// checkRecords finds a damaged record of the catalogue, even if the damage has taken its key out of
// its table, or from under the root.
func checkRecords(records []*mvccpb.KeyValue) error {
	for _, record := range records {
		key := string(record.Key)
		if key == headKey || len(key) < len(root) {
			continue
		}
		underRoot := strings.HasPrefix(key, root)
		writtenUnderRoot := intact(root+key[len(root):], record.Value)
		if underRoot != writtenUnderRoot {
			return fmt.Errorf("%q: %w", key, ErrDamaged)
		}
	}
	return nil
}

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(key)), crc32.IEEETable, value)
}

// row is a record and the etcd revision that last changed it, which is 0 if there is none.
type row[T any] struct {
	value    T
	revision int64
}

// table mirrors the records under one key prefix.
type table[T any] struct {
	prefix string
	rows   map[string]row[T]
	// index, if set, is told of each value that comes or goes.
	index func(name string, value T, present bool)
	// lost, if set, is called when a row is deleted.
	lost func()
	// recent is nil unless after is to be quick.
	recent *recentWrites
}

func newTable[T any](kind string, index func(string, T, bool)) *table[T] {
	return &table[T]{prefix: root + kind + "/", rows: map[string]row[T]{}, index: index}
}

// apply takes in a change of any key, and ignores those of other tables.
func (t *table[T]) apply(key string, value []byte, revision int64, deleted bool) error {
	name, ours := strings.CutPrefix(key, t.prefix)
	if !ours {
		return nil
	}
	if old, exists := t.rows[name]; exists && t.index != nil {
		t.index(name, old.value, false)
	}
	if deleted {
		delete(t.rows, name)
		if t.lost != nil {
			t.lost()
		}
		return nil
	}
	next := row[T]{revision: revision}
	if err := decodeValue(key, value, &next.value); err != nil {
		return err
	}
	t.recent.add(name, revision)
	if t.rows[name] = next; t.index != nil {
		t.index(name, next.value, true)
	}
	return nil
}

// after gives the rows that have changed after a revision.
func (t *table[T]) after(revision int64) iter.Seq2[string, row[T]] {
	return func(yield func(string, row[T]) bool) {
		writes, hasAll := t.recent.after(revision)
		if !hasAll {
			maps.All(t.rows)(func(name string, r row[T]) bool { return r.revision <= revision || yield(name, r) })
		}
		for _, w := range writes {
			if r := t.rows[w.name]; r.revision == w.revision && !yield(w.name, r) {
				return
			}
		}
	}
}

func (t *table[T]) put(name string, value T) clientv3.Op {
	return clientv3.OpPut(t.prefix+name, encodeValue(t.prefix+name, value))
}

func (t *table[T]) remove(name string) clientv3.Op { return clientv3.OpDelete(t.prefix + name) }

// unchanged holds while etcd's record is the one in the mirror now.
func (t *table[T]) unchanged(name string) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(t.prefix+name), "=", t.rows[name].revision)
}
