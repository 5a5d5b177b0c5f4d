package link

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/licence"
	"velmora.example/roadside.git/internal/base/pause"
)

// licenceRetry keeps a tablet whose requests fail within its allowance at the access point.
const licenceRetry = 500 * time.Millisecond

// Licences passes on players' requests for DRM licences. Vendors charge for each, so the ways are tried in turn.
type Licences struct {
	links *Links
	// overCellular is nil on a tablet that has not been told the server.
	overCellular *licence.Server
}

// NewLicences takes the URL of the server for requests over cellular, which may be empty.
func NewLicences(l *Links, server string) (*Licences, error) {
	overCellular, err := licence.NewCellularServer(server, l.cfg.Cap.Around(OrDefault(l.cfg.Dial)))
	return &Licences{l, overCellular}, err
}

// Obtain keeps asking until an answer has come, or for OpenTimeout.
func (l *Licences) Obtain(ctx context.Context, request licence.Request) (licence.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, OpenTimeout)
	defer cancel()
	l.links.Need.Renew(OpenTimeout)
	answer, err := l.ask(ctx, request)
	cause := err
	for err != nil && pause.For(ctx, licenceRetry) {
		cause = err // The last try may only be cut short.
		answer, err = l.ask(ctx, request)
	}
	if err != nil {
		return answer, fmt.Errorf("can't get a licence: %w", cause)
	}
	return answer, nil
}

// licenceResult is what one request has brought.
type licenceResult struct {
	licence.Answer
	err error
}

func (r licenceResult) isGranted() bool { return r.err == nil && r.Status < http.StatusBadRequest }

// A licenceWay sends a request once.
type licenceWay func(context.Context, licence.Request) (licence.Answer, error)

// ways gives those that the tablet has now: the access point in range, and then cellular.
func (l *Licences) ways() (ways []licenceWay) {
	if s := l.links.InRange(); s != nil {
		ways = append(ways, s.Client.AskLicence)
	}
	if l.links.HasCellular() && l.overCellular != nil {
		ways = append(ways, l.askOverCellular)
	}
	return ways
}

func (l *Licences) askOverCellular(ctx context.Context, request licence.Request) (licence.Answer, error) {
	answer, err := l.overCellular.Ask(ctx, request)
	if err != nil {
		err = fmt.Errorf("over cellular: %w", err)
	}
	return answer, err
}

// ask sends a request by the first way. It repeats it by the last if that is another, or the first request is overdue.
// Only a licence ends the wait for the other request: the server may be slow, and refuse a repeat.
func (l *Licences) ask(ctx context.Context, request licence.Request) (licence.Answer, error) {
	ways := l.ways()
	if len(ways) == 0 {
		return licence.Answer{}, ErrNoAccessPoint
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	send := func(way licenceWay) (result licenceResult) {
		result.Answer, result.err = way(ctx, request)
		if result.isGranted() {
			cancel()
		}
		return result
	}
	headStart, endHeadStart := context.WithTimeout(ctx, licence.Wait)
	answered := make(chan licenceResult, 1)
	go func() {
		defer endHeadStart()
		answered <- send(ways[0])
	}()
	<-headStart.Done()
	isOverdue := errors.Is(headStart.Err(), context.DeadlineExceeded)
	mayHelp := ctx.Err() == nil && (isOverdue || len(ways) > 1)
	left := l.ways()
	if !mayHelp || len(left) == 0 {
		first := <-answered
		return first.Answer, first.err
	}
	repeat := send(left[len(left)-1])
	return betterLicence(<-answered, repeat)
}

// betterLicence leaves the last word on a refusal to the repeat, and so to cellular, since a refusal is not signed.
func betterLicence(first, repeat licenceResult) (licence.Answer, error) {
	switch {
	case repeat.err == nil && !first.isGranted():
		return repeat.Answer, nil
	case first.err == nil:
		return first.Answer, nil
	}
	return licence.Answer{}, errors.Join(first.err, repeat.err)
}
