package portkeep

import (
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const headerEnd = "\r\n\r\n"

// mostDrainPause is how late the end of an answer can come to a client that has paused.
const mostDrainPause = 50 * time.Millisecond

// notBegun is the bodyAt of an answer of which nothing has been written.
const notBegun = math.MaxUint64

// An answer is one that the next program is to finish if this one ends.
type answer struct {
	// request is as it goes over the wire, and so is header. Each is empty until there is one.
	request, header []byte
	// bodyAt is how many bytes go over the connection before the answer's body.
	bodyAt uint64
}

// Keep has the next program finish the answer to a request, if this one ends before Release. Call it before
// anything is written. It does nothing for a request that didn't come to a Port.
//
// The next program is given r as a new request, and must answer with the same body in the same writes. What the
// client has had of that is left out.
func Keep(r *http.Request) {
	c := connOf(r)
	if c != nil {
		warn(c.keep(r))
	}
}

// Amend gives the next program r in place of the request that was kept. It may have headers added that say which body it is.
func Amend(r *http.Request) {
	c := connOf(r)
	if c != nil {
		warn(c.amend(r))
	}
}

// Attach keeps a copy of b with a kept answer, in place of any before. It is in memory, so it needs no room on a disk.
func Attach(r *http.Request, b []byte) {
	c := connOf(r)
	if c != nil {
		warn(c.attach(func(k *keeper) error { return k.attach(c.id, b) }))
	}
}

// AttachFile is Attach for bytes in a file that will not change. The caller may close it.
func AttachFile(r *http.Request, file *os.File) {
	c := connOf(r)
	if c != nil {
		warn(c.attach(func(k *keeper) error { return k.attachFile(c.id, file) }))
	}
}

// Attached gives what was attached to a resumed answer, or nil. It gives that only once.
func Attached(r *http.Request) (b []byte) {
	if IsResumed(r) {
		b = readAttached(connOf(r).resumed.attached)
	}
	return b
}

// readAttached closes the file. It gives nil for none, or for one that is closed or can't be read.
func readAttached(file *os.File) []byte {
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	b := make([]byte, info.Size())
	_, err = file.ReadAt(b, 0)
	if err != nil {
		return nil
	}
	return b
}

// Socket writes to a request's connection past the server, and is nil for one that didn't come to a Port. Those bytes are
// part of a kept answer's body.
func Socket(r *http.Request) io.Writer {
	c := connOf(r)
	if c == nil {
		return nil
	}
	return c
}

// ResetAtClose says whether a request's connection is to end with a reset, which no client takes for the end of a body.
// That holds whichever process is the last to have the socket, and however it ends.
func ResetAtClose(r *http.Request, resets bool) {
	c := connUnder(r)
	if c == nil {
		return
	}
	linger := -1
	if resets {
		linger = 0
	}
	_ = c.Conn.(*net.TCPConn).SetLinger(linger) // It fails only once the connection is closed.
}

// Written gives the bytes of a kept answer's body that its handler has written, with their framing.
func Written(r *http.Request) (n uint64, isKnown bool) {
	c := connOf(r)
	if c == nil {
		return 0, false
	}
	total, err := written(c.socket)
	if c.resumed != nil {
		total -= c.resumed.had
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return total - c.answer.bodyAt, err == nil && c.state == kept && total >= c.answer.bodyAt
}

// GoOnFrom says that the handler of a resumed request will not write again what Written had counted.
func GoOnFrom(r *http.Request, n uint64) {
	resumed := connOf(r).resumed
	resumed.had -= min(n, resumed.had)
}

// IsResumed reports a request that the last program had left.
func IsResumed(r *http.Request) bool {
	c := connOf(r)
	return c != nil && c.resumed != nil
}

// HasBegun reports a resumed request whose client has had some of the answer.
func HasBegun(r *http.Request) bool { return IsResumed(r) && connOf(r).resumed.begun }

// IsLeft reports a kept request whose program is stopping. If its handler aborts, the next program answers it.
func IsLeft(r *http.Request) bool {
	c := connOf(r)
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state == kept && c.port.isLeaving() && c.port.keeper.Load() != nil
}

func warn(err error) {
	if err != nil {
		slog.Warn("a restart would cut an answer short", "error", err)
	}
}

// Drain waits until a kept answer has left its socket, or ctx ends. Call it before Release: once no process has a
// socket, the kernel drops what a client that has paused doesn't read within minutes.
func Drain(ctx context.Context, r *http.Request) {
	c := connOf(r)
	for wait := time.Millisecond; c != nil && hasUnsent(c.socket) && pause.For(ctx, wait); {
		wait = min(2*wait, mostDrainPause)
	}
}

// Release undoes Keep, if that was called. Until then the client doesn't see its connection closed.
// Flush the answer first. The last piece of a chunked one is waited for, since only the server can write that.
func Release(r *http.Request) {
	c := connOf(r)
	if c != nil {
		c.finish()
	}
}
