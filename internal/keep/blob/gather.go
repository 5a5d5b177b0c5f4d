package blob

import (
	"sync"

	"velmora.example/roadside.git/internal/media/title"
)

const (
	// smallPutBytes take less time to write than their pack takes to create and sync.
	smallPutBytes = 4 << 10
	// smallWriters is above one so that a single write which hangs holds up no later one.
	smallWriters = 2
)

// gatherer has small puts that wait for the disk share one pack, and so one file and its two syncs.
type gatherer struct {
	mu      sync.Mutex
	writing int
	// next is nil unless all writers are at work.
	next *gathering
}

type gathering struct {
	objects []title.Object
	// turn is closed when it may be written, and done when it has been.
	turn, done chan struct{}
	table      []entry
	err        error
}

// put gives the table of a pack that has the objects, and perhaps others.
func (g *gatherer) put(objects []title.Object, write func([]title.Object) ([]entry, error)) ([]entry, error) {
	if bytesOf(objects) > smallPutBytes {
		return write(objects)
	}
	own, isFirst := g.join(objects)
	if isFirst {
		<-own.turn
		own.table, own.err = write(own.objects)
		g.passTurn()
		close(own.done)
	}
	<-own.done
	return own.table, own.err
}

func (g *gatherer) join(objects []title.Object) (own *gathering, isFirst bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.next != nil {
		g.next.objects = append(g.next.objects, objects...)
		return g.next, false
	}
	own = &gathering{objects: objects[:len(objects):len(objects)], turn: make(chan struct{}), done: make(chan struct{})}
	if g.writing == smallWriters {
		g.next = own
		return own, true
	}
	g.writing++
	close(own.turn)
	return own, true
}

func (g *gatherer) passTurn() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.next == nil {
		g.writing--
		return
	}
	close(g.next.turn)
	g.next = nil
}

func bytesOf(objects []title.Object) (bytes uint64) {
	for _, object := range objects {
		bytes += uint64(len(object.Data))
	}
	return bytes
}
