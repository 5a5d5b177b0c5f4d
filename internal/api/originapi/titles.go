package originapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

// missingAtOnce keeps a request to PathMissing within slowWait, though the nodes read each chunk that they have.
const missingAtOnce = 256

// Missing returns those of the hashes whose bytes are not whole on a majority of nodes.
func (c *Client) Missing(ctx context.Context, hashes []title.Hash) ([]title.Hash, error) {
	var missing []title.Hash
	for some := range slices.Chunk(hashes, missingAtOnce) {
		var answer []title.Hash
		if err := c.Call(ctx, wire.JSON, http.MethodPost, PathMissing, some, &answer); err != nil {
			return nil, err
		}
		missing = append(missing, answer...)
	}
	return missing, nil
}

// Commit publishes a draft manifest, and returns once the title can no longer be lost. A draft with
// the content of the current version keeps that version.
//
// If IsMissing(err), a node was lost or a purge ran since the upload: ask for what is Missing,
// upload it, and commit again.
func (c *Client) Commit(ctx context.Context, draft *title.Manifest, forecast float64) (Title, error) {
	encoded, err := draft.Encode()
	if err != nil {
		return Title{}, err
	}
	return c.change(ctx, PathCommit, draft.Name, func(change Change) any {
		return Commit{Change: change, Draft: encoded, Forecast: forecast}
	})
}

// CommitOnce is Commit for a caller that has read the entry itself. Its error is a 412 if the entry has changed
// since, and this request has then changed nothing.
func (c *Client) CommitOnce(ctx context.Context, draft *title.Manifest, request Commit) (entry Title, err error) {
	request.Draft, err = draft.Encode()
	if err == nil {
		err = c.Call(ctx, wire.JSON, http.MethodPost, PathCommit, request, &entry)
	}
	return entry, err
}

// IsMissing reports whether a Commit failed because chunks are not on a majority of nodes.
func IsMissing(err error) bool { return wire.Status(err) == http.StatusFailedDependency }

// Withdraw stops new playbacks of a title. Its bytes stay at the origin.
func (c *Client) Withdraw(ctx context.Context, name string) (Title, error) {
	return c.change(ctx, PathWithdraw, name, func(change Change) any { return change })
}

// Purge deletes a title's replaced versions for good, and the current one too if it is withdrawn.
func (c *Client) Purge(ctx context.Context, name string) (Title, error) {
	return c.change(ctx, PathPurge, name, func(change Change) any { return change })
}

// WithdrawEach is Withdraw for titles as they are now. It calls done for each, and stops at one that fails.
func (c *Client) WithdrawEach(ctx context.Context, names []string, done func(name string, entry Title)) error {
	return c.changeEach(ctx, PathWithdraw, names, func(change Change) any { return change }, done)
}

// PurgeEach is to Purge what WithdrawEach is to Withdraw. isUnrecorded is as in a PurgeRequest.
func (c *Client) PurgeEach(ctx context.Context, names []string, isUnrecorded bool, done func(name string, entry Title)) error {
	return c.changeEach(ctx, PathPurge, names, func(change Change) any { return PurgeRequest{Change: change, Unrecorded: isUnrecorded} }, done)
}

// changeEach changes a title only over the count of changes that it had before the first was changed, however late
// its turn comes. A change that is not yet safe holds up no other, since a purge may be what makes room.
func (c *Client) changeEach(ctx context.Context, path string, names []string, request func(Change) any, done func(string, Title)) error {
	seen := map[string]uint64{}
	if len(names) > 1 {
		titles, err := c.Titles(ctx)
		if err != nil {
			return err
		}
		for _, entry := range titles {
			seen[entry.Name] = entry.Changes
		}
	}
	var unsafe []error
	for _, name := range names {
		entry, err := c.Title(ctx, name)
		if err != nil {
			return errors.Join(append(unsafe, err)...)
		}
		change := Change{Name: name, Changes: entry.Changes}
		// An unknown title has nothing to lose. One that is new since the list gets 0, and so a 412.
		if len(names) > 1 && entry.State != Unknown {
			change.Changes = seen[entry.Name]
		}
		var changed Title
		switch err := c.Call(ctx, wire.JSON, http.MethodPost, path, request(change), &changed); {
		case IsNotYetSafe(err):
			unsafe = append(unsafe, fmt.Errorf("%s: %w", name, err))
		case err != nil:
			return errors.Join(append(unsafe, err)...)
		default:
			seen[entry.Name] = changed.Changes
			done(name, changed)
		}
	}
	return errors.Join(unsafe...)
}

// Sweep has every node delete the chunks that no title names: what abandoned uploads left behind.
func (c *Client) Sweep(ctx context.Context) error {
	return c.Call(ctx, wire.JSON, http.MethodPost, PathSweep, nil, nil)
}

// change reads an entry and asks to change it. Its error is a 412 if another change gets in between, since the
// caller may not want its own on top of that.
func (c *Client) change(ctx context.Context, path, name string, request func(Change) any) (changed Title, err error) {
	entry, err := c.Title(ctx, name)
	if err != nil {
		return Title{}, err
	}
	err = c.Call(ctx, wire.JSON, http.MethodPost, path, request(Change{Name: name, Changes: entry.Changes}), &changed)
	return changed, err
}

// PreferMinimal is a value of the header Prefer. It asks for a title's entry without its ForecastOverride.
const PreferMinimal = "return=minimal"

// Title gives a title's entry, whose State is Unknown if there is no such title. It has no ForecastOverride, so that
// no publish or withdrawal waits for the forecasts.
func (c *Client) Title(ctx context.Context, name string) (entry Title, err error) {
	request := Request{Method: http.MethodGet, Path: PathTitle + "?name=" + url.QueryEscape(name), Header: http.Header{"Prefer": {PreferMinimal}}}
	err = c.each(ctx, request, func(resp *http.Response) error { return wire.JSON.Decode(resp, maxAnswerBytes, &entry) })
	return entry, err
}

// Titles lists the live and withdrawn titles by name.
func (c *Client) Titles(ctx context.Context) (titles []Title, err error) {
	err = c.Call(ctx, wire.JSON, http.MethodGet, PathTitles, nil, &titles)
	return titles, err
}

// Nodes gives the state of each origin node.
func (c *Client) Nodes(ctx context.Context) (nodes []Node, err error) {
	request := Request{Method: http.MethodGet, Path: PathNodes, Wait: 2 * quickWait} // The node waits for its peers.
	err = c.each(ctx, request, func(resp *http.Response) error { return wire.JSON.Decode(resp, maxAnswerBytes, &nodes) })
	return nodes, err
}
