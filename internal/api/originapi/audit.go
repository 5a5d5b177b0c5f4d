package originapi

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
)

// PathAudit answers an operator's GET ?after=ID with the next Actions, oldest first, and with none at the end.
// With &since=TIME, in RFC 3339, it leaves out those from before then.
const PathAudit = "/v1/audit"

// Unsettled is the problem of a command of several steps, from its first until its last.
const Unsettled = "not known to have ended"

// Action is an entry of the audit log.
type Action struct {
	// ID sorts after that of every action which was committed before this one.
	ID string `json:"id" cbor:"-"`
	// Time is by the clock of the node that took the request.
	Time time.Time `json:"time"`
	// Who is the subject of the caller's credential, and From the caller's address.
	Who  string `json:"who"`
	From string `json:"from,omitempty"`
	What string `json:"what"`
	// Objects are the titles or the credentials' subjects that it changed.
	Objects []string `json:"objects,omitempty"`
	Detail  string   `json:"detail,omitempty"`
	// Problem is empty if the action was carried out.
	Problem string `json:"problem,omitempty"`
}

// Audit calls visit with each entry of the audit log from since on, oldest first, until it fails. Since may be zero.
func (c *Client) Audit(ctx context.Context, since time.Time, visit func(Action) error) error {
	query := url.Values{}
	if !since.IsZero() {
		query.Set("since", since.UTC().Format(time.RFC3339Nano))
	}
	for {
		var page []Action
		err := c.Call(ctx, wire.JSON, http.MethodGet, PathAudit+"?"+query.Encode(), nil, &page)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, action := range page {
			err = visit(action)
			if err != nil {
				return err
			}
		}
		query.Set("after", page[len(page)-1].ID)
	}
}
