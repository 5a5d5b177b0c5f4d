package ap

import (
	"net"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// fullRecord is the most that one TLS record holds. A full one is nearly always followed by more.
	fullRecord = 16 << 10
	batchBytes = 5*fullRecord + 1<<10
	// batchWait bounds the delay when it is not.
	batchWait = time.Millisecond
	// writeLimit ends a connection whose other end has gone with bytes still on their way to it.
	writeLimit = 30 * time.Second
)

var batches = sync.Pool{New: func() any { return new([batchBytes]byte) }}

// A batcher lies under TLS, which writes record by record, and makes one system call of a run of
// records. It holds a buffer only during such a run.
type batcher struct {
	net.Conn
	stuck *time.Timer

	mu    pause.Lock
	batch []byte
	due   *time.Timer
}

func newBatcher(conn net.Conn) *batcher {
	b := &batcher{Conn: conn}
	b.stuck = time.AfterFunc(writeLimit, func() { _ = conn.Close() })
	b.due = time.AfterFunc(writeLimit, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.batch != nil {
			_ = b.flush() // A failure closes the connection.
		}
	})
	b.stuck.Stop()
	b.due.Stop()
	return b
}

func (b *batcher) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.batch == nil {
		if len(p) < fullRecord {
			return len(p), b.send(p)
		}
		b.batch = batches.Get().(*[batchBytes]byte)[:0]
		b.due.Reset(batchWait)
	}
	if b.batch = append(b.batch, p...); len(p) >= fullRecord && len(b.batch)+len(p) <= batchBytes {
		return len(p), nil
	}
	return len(p), b.flush()
}

func (b *batcher) flush() error {
	b.due.Stop()
	err := b.send(b.batch)
	batches.Put((*[batchBytes]byte)(b.batch[:batchBytes]))
	b.batch = nil
	return err
}

func (b *batcher) send(p []byte) error {
	b.stuck.Reset(writeLimit)
	defer b.stuck.Stop()
	_, err := b.Conn.Write(p)
	if err != nil {
		_ = b.Close()
	}
	return err
}
