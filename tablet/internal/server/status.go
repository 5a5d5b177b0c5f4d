package server

import (
	"errors"
	"net/http"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/seat"
	"velmora.example/roadside.git/tablet/internal/spool"
)

// CauseHeader comes with a 503, so that an app can tell a passenger whether waiting will help.
const (
	CauseHeader     = "Roadside-Cause"
	CauseConnection = "connection"
	CauseTablet     = "tablet" // its credential or its disk
	CauseCap        = "cap"    // the month's cellular is spent, and no access point is in range
	CauseFull       = "full"   // too many other seats are playing

	CauseUnreleased = "unreleased" // with a 404: the title's first day is yet to come
	CauseAge        = "age"        // with a 403
)

func is(kinds ...error) func(error) bool {
	return func(err error) bool {
		for _, kind := range kinds {
			if !errors.Is(err, kind) {
				return false
			}
		}
		return true
	}
}

// statuses has the answer to each failure of a seat, a view or a link. The first row that fits is taken, and the last
// fits all: a failure is final only if it is named here.
var statuses = []struct {
	fits   func(error) bool
	status int
	cause  string
}{
	{is(seat.ErrViewEnded), http.StatusGone, ""},
	{is(seat.ErrLeft), http.StatusGone, ""},
	{is(seat.ErrBusy), http.StatusTooManyRequests, ""},
	{is(seat.ErrNoReports), http.StatusConflict, ""},
	{is(seat.ErrHistoryCleared), http.StatusPreconditionFailed, ""},
	{is(edition.ErrAgeLimit), http.StatusForbidden, CauseAge},
	{is(edition.ErrUnreleased), http.StatusNotFound, CauseUnreleased},
	{is(edition.ErrNoTitle), http.StatusNotFound, ""},
	{is(seat.ErrFull), http.StatusServiceUnavailable, CauseFull},
	{is(meter.ErrCellularCap, link.ErrNoAccessPoint), http.StatusServiceUnavailable, CauseCap},
	{is(seat.ErrUnsaved), http.StatusServiceUnavailable, CauseTablet},
	{is(spool.ErrUnavailable), http.StatusServiceUnavailable, CauseTablet},
	{wire.CredentialRefused, http.StatusServiceUnavailable, CauseTablet},
	{is(), http.StatusServiceUnavailable, CauseConnection},
}

// Refuse gives the answer to such a failure, or nil for none.
func Refuse(w http.ResponseWriter, err error) error {
	for _, row := range statuses {
		if err == nil || !row.fits(err) {
			continue
		}
		if row.cause != "" {
			w.Header().Set(CauseHeader, row.cause)
		}
		return wire.Errorf(row.status, "%v", err)
	}
	return nil
}
