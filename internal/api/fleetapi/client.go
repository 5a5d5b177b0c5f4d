package fleetapi

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	pollEvery = 100 * time.Millisecond
	// planWait is how long the leader may be silent over a command that waits for the planner, which leaves it little processor time.
	planWait       = 30 * time.Second
	maxAnswerBytes = 1 << 28
)

// Client is an operator's client of the control plane.
type Client struct {
	origin *originapi.Client
}

// NewClient calls the origin through a client that has an operator's credential.
func NewClient(origin *originapi.Client) *Client { return &Client{origin: origin} }

// Marked is as in originapi.
func (c *Client) Marked(ctx context.Context) (context.Context, error) { return c.origin.Marked(ctx) }

func (c *Client) get(ctx context.Context, path string, out any) error {
	return c.origin.Call(ctx, wire.JSON, http.MethodGet, path, nil, out)
}

func (c *Client) post(ctx context.Context, path string, in, out any) error {
	return c.origin.Command(ctx, path, in, out)
}

// command is post for a request that waits for the planner.
func (c *Client) command(ctx context.Context, path string, in, out any) error {
	body, err := wire.JSON.Marshal(in)
	if err != nil {
		return err
	}
	return c.sendAndWait(ctx, http.MethodPost, path, body, out)
}

func (c *Client) sendAndWait(ctx context.Context, method, path string, body []byte, out any) (err error) {
	if method != http.MethodGet {
		ctx, err = c.Marked(ctx)
	}
	if err != nil {
		return err
	}
	request := originapi.Request{Method: method, Path: path, Body: net.Buffers{body}, Wait: planWait, Lengthy: true}
	response, err := c.origin.Do(ctx, request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.JSON.Decode(response, maxAnswerBytes, out)
}

// Status gives the state of the system.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	err = c.get(ctx, PathStatus, &status)
	return status, err
}

// APs lists the access points in order of index.
func (c *Client) APs(ctx context.Context) (aps []AP, err error) {
	err = c.get(ctx, PathAPs, &aps)
	return aps, err
}

// APsToChange is APs for a caller that makes a change by what it reads, which it must do under the context given back.
func (c *Client) APsToChange(ctx context.Context) (context.Context, []AP, error) {
	ctx, err := c.Marked(ctx)
	if err != nil {
		return ctx, nil, err
	}
	aps, err := c.APs(ctx)
	return ctx, aps, err
}

// Copies says where the active placement puts a title.
func (c *Client) Copies(ctx context.Context, title string) (copies Copies, err error) {
	err = c.get(ctx, PathCopies+"?title="+url.QueryEscape(title), &copies)
	return copies, err
}

// Register adds access points, which get the next indexes in order. A name that is known keeps its
// index, takes the new description and, if it was retired, comes back.
func (c *Client) Register(ctx context.Context, sites []Site) error {
	return c.post(ctx, PathAPs, sites, nil)
}

// Tokens gets a one-time enrolment token for each of the named access points. Its unused ones stay good.
func (c *Client) Tokens(ctx context.Context, names []string) ([]Token, error) {
	return c.RequestTokens(ctx, TokenRequest{Names: names})
}

// RequestTokens is Tokens with a say over the unused ones.
func (c *Client) RequestTokens(ctx context.Context, request TokenRequest) (tokens []Token, err error) {
	err = c.post(ctx, PathTokens, request, &tokens)
	return tokens, err
}

// Retire takes access points out of the next plan. They serve until it is active.
func (c *Client) Retire(ctx context.Context, names []string) error {
	return c.post(ctx, PathRetire, Names{Names: names}, nil)
}

// Revoke ends access points' credentials at once. Their copies are repaired as after a failure.
func (c *Client) Revoke(ctx context.Context, names []string) error {
	return c.post(ctx, PathRevoke, Names{Names: names}, nil)
}

// SetForecasts replaces the forecasts of the named titles. The next plan uses them.
func (c *Client) SetForecasts(ctx context.Context, forecasts []Forecast) error {
	return c.post(ctx, PathForecasts, append([]Forecast{}, forecasts...), nil) // never null
}

// SetLines replaces the lines that tablets know by name. List the most frequent ways first.
func (c *Client) SetLines(ctx context.Context, lines []Line) (set LinesSet, err error) {
	err = c.post(ctx, PathLines, lines, &set)
	return set, err
}

// Hold begins or ends a hold.
func (c *Client) Hold(ctx context.Context, hold Hold) error {
	return c.command(ctx, PathHold, hold, nil)
}

// Replan plans from the traffic and views measured so far. It returns once the rollout has begun.
func (c *Client) Replan(ctx context.Context, replan Replan) (preview Preview, err error) {
	err = c.command(ctx, PathReplan, replan, &preview)
	return preview, err
}

// Rollback goes back to an earlier plan. It returns once the rollout has begun.
func (c *Client) Rollback(ctx context.Context, rollback Rollback) (preview Preview, err error) {
	ctx, err = c.Marked(ctx)
	if err != nil {
		return preview, err
	}
	if rollback.To == "" { // Which plan is the newest may change while the request is on its way.
		status, err := c.Status(ctx)
		if err != nil {
			return preview, err
		}
		if len(status.Earlier) > 0 {
			rollback.To = status.Earlier[0].Number
		}
	}
	err = c.command(ctx, PathRollback, rollback, &preview)
	return preview, err
}

// WaitSettled returns once the status is Settled.
func (c *Client) WaitSettled(ctx context.Context) (Status, error) {
	return c.Wait(ctx, func(s *Status) bool { return s.Settled })
}

// Wait polls the status until done accepts it. It rides out elections and restarts, but not a refusal.
func (c *Client) Wait(ctx context.Context, done func(*Status) bool) (Status, error) {
	last := "no status yet"
	for {
		status, err := c.Status(ctx)
		switch {
		case err == nil && done(&status):
			return status, nil
		case err == nil:
			last = status.State.Text
		case wire.Status(err)/100 == 4:
			return status, err
		case ctx.Err() == nil:
			last = err.Error()
		}
		if !pause.For(ctx, pollEvery) {
			return status, fmt.Errorf("wait for the origin (%s): %w", last, ctx.Err())
		}
	}
}
