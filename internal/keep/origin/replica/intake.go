package replica

import (
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// pooledBytes fits a good batch that its last chunk took over the mark.
const pooledBytes = title.GoodBatchBytes * 3 / 2

var buffers = sync.Pool{New: func() any { return new([pooledBytes]byte) }}

// Intake reads batches from requests, and bounds the memory of those in progress.
type Intake struct {
	room *semaphore.Weighted
}

// NewIntake makes an Intake with room for the largest batch, or for many good ones.
func NewIntake() *Intake { return &Intake{room: semaphore.NewWeighted(title.MaxBatchBytes)} }

// Batch is the objects of one request.
type Batch struct {
	Objects []title.Object
	// Done makes room for the next batch.
	Done   func()
	pooled *[pooledBytes]byte
}

// Recycle lets another batch use the objects' memory.
func (b *Batch) Recycle() {
	if b.pooled != nil {
		buffers.Put(b.pooled)
	}
}

// Read waits for room, and reads a batch. It does not check the hashes.
func (in *Intake) Read(w http.ResponseWriter, r *http.Request) (*Batch, error) {
	size := r.ContentLength
	if size < 0 {
		return nil, wire.Errorf(http.StatusLengthRequired, "a batch needs a Content-Length")
	} else if size > title.MaxBatchBytes {
		return nil, wire.Errorf(http.StatusRequestEntityTooLarge, "the batch has %d bytes, and the limit is %d", size, title.MaxBatchBytes)
	}
	if err := in.room.Acquire(r.Context(), size); err != nil {
		return nil, err
	}
	batch := &Batch{Done: func() { in.room.Release(size) }}
	var data []byte
	if size > pooledBytes/8 && size <= pooledBytes {
		batch.pooled = buffers.Get().(*[pooledBytes]byte)
		data = batch.pooled[:size]
	} else {
		data = make([]byte, size)
	}
	err := readSteadily(w, r, data)
	if err != nil {
		batch.Done()
		return nil, wire.Unread(err)
	}
	batch.Objects, err = title.DecodeBatch(data)
	if err != nil {
		batch.Done()
		return nil, wire.Errorf(http.StatusBadRequest, "can't read the batch: %v", err)
	}
	return batch, nil
}

// readSteadily fills data, unless the sender stalls and would keep the room from others.
func readSteadily(w http.ResponseWriter, r *http.Request, data []byte) error {
	const step = 1 << 20
	// A handler that is wrapped may not offer deadlines, and then goes without.
	control := http.NewResponseController(w)
	defer func() { _ = control.SetReadDeadline(time.Time{}) }()
	body := io.TeeReader(r.Body, arriving{r})
	for len(data) > 0 {
		_ = control.SetReadDeadline(time.Now().Add(transferWait))
		n, err := io.ReadFull(body, data[:min(step, len(data))])
		if err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}

// arriving tells a sender that its batch is still coming in. Its last bytes may have left it long before.
type arriving struct{ request *http.Request }

func (a arriving) Write(part []byte) (int, error) {
	wire.Progress(a.request.Context())
	return len(part), nil
}
