package originapi

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"velmora.example/roadside.git/internal/wire"
)

// PathAudit answers an operator's GET ?after=ID with the next Actions, oldest first, and with none at the end.
const PathAudit = "/v1/audit"

// Unsettled is the problem of an action that has begun, for as long as nothing else is known.
const Unsettled = "not known to have ended"

// Action is an entry of the audit log.
type Action struct {
	// ID sorts after that of every action which was acknowledged before this one began.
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

// Audit calls visit with each entry of the audit log, oldest first, until it fails.
func (c *Client) Audit(ctx context.Context, visit func(Action) error) error {
	for after := ""; ; {
		var page []Action
		err := c.Call(ctx, wire.JSON, http.MethodGet, PathAudit+"?after="+url.QueryEscape(after), nil, &page)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, action := range page {
			err = visit(action)
			if err != nil {
				return err
			}
		}
		after = page[len(page)-1].ID
	}
}
