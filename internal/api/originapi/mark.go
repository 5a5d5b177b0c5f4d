package originapi

import (
	"context"
	"net/http"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

const (
	// PathMark answers an operator's GET with a Mark.
	PathMark = "/v1/audit/mark"
	// HeaderSeen has the Mark from before a command was first sent. If the command comes late, and somebody has
	// changed the same thing since, it gets a 412. A title's changes need none, since they name its count.
	HeaderSeen = "Roadside-Seen"
	// markWait lets a node that has no majority find out why.
	markWait = 2 * quickWait
)

// Mark stands for the audit log as it was at one moment.
type Mark string

// NewMark marks the moment at which an entry is the last. Its ID is empty if there is none.
func NewMark(lastID string, now time.Time) Mark {
	return Mark(now.UTC().Format(time.RFC3339Nano) + "," + lastID)
}

// Read gives what NewMark was given.
func (m Mark) Read() (lastID string, at time.Time, err error) {
	stamp, lastID, _ := strings.Cut(string(m), ",")
	at, err = time.Parse(time.RFC3339Nano, stamp)
	return lastID, at, err
}

type markKey struct{}

// Marked has the commands under the new context count as given now, unless ctx has an earlier moment.
// A caller that reads something, and then makes a change by it, calls this first.
func (c *Client) Marked(ctx context.Context) (context.Context, error) {
	if ctx.Value(markKey{}) != nil {
		return ctx, nil
	}
	var mark Mark
	request := Request{Method: http.MethodGet, Path: PathMark, Wait: markWait}
	err := c.each(ctx, request, func(resp *http.Response) error { return wire.JSON.Decode(resp, maxAnswerBytes, &mark) })
	return context.WithValue(ctx, markKey{}, mark), err
}

// Command is Call for a POST of JSON that must not undo a later change.
func (c *Client) Command(ctx context.Context, path string, in, out any) error {
	ctx, err := c.Marked(ctx)
	if err != nil {
		return err
	}
	return c.Call(ctx, wire.JSON, http.MethodPost, path, in, out)
}
