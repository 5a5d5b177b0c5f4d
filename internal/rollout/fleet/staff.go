package fleet

import (
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/keep/logbook"
	"velmora.example/roadside.git/internal/rollout/console"
)

// routeStaff serves the rows of package routes that the leader answers, and the page that shows them.
func (n *node) routeStaff() {
	atLeader := func(route *routes.Route, handler func(*term) http.Handler) {
		n.host.Mux.Handle(route.Pattern(), n.atLeader(route, handler))
	}
	atLeader(routes.Status, func(t *term) http.Handler { return query(t, t.surveyor.status) })
	atLeader(routes.APs, func(t *term) http.Handler { return query(t, t.surveyor.listAPs) })
	atLeader(routes.Copies, func(t *term) http.Handler { return query(t, t.surveyor.copies) })
	atLeader(routes.Passengers, func(t *term) http.Handler { return query(t, t.surveyor.listPassengers) })
	atLeader(routes.Incidents, fromHistory(time.Millisecond, (*logbook.Book).Incidents))
	atLeader(routes.Outages, fromHistory(time.Millisecond, (*logbook.Book).Outages))
	atLeader(routes.SiteHistory, fromHistory(time.Hour, (*logbook.Book).Sites))
	atLeader(routes.LineHistory, fromHistory(time.Hour, (*logbook.Book).Lines))
	atLeader(routes.VehicleHistory, fromHistory(time.Hour, (*logbook.Book).Vehicles))
	atLeader(routes.CellularMonths, fromHistory(time.Hour, (*logbook.Book).Cellular))
	atLeader(routes.Events, func(t *term) http.Handler { return query(t, t.events.list) })
	atLeader(routes.Viewing, func(t *term) http.Handler { return query(t, t.viewing.listViewing) })
	atLeader(routes.Roads, func(t *term) http.Handler { return query(t, t.geography.roads) })
	atLeader(routes.City, (*term).cityHandler)
	atLeader(routes.Register, func(t *term) http.Handler { return command(t, t.registry.register) })
	atLeader(routes.APTokens, func(t *term) http.Handler { return command(t, t.registry.tokens) })
	atLeader(routes.Retire, func(t *term) http.Handler { return command(t, t.registry.retire) })
	atLeader(routes.RevokeAPs, func(t *term) http.Handler { return command(t, t.registry.revoke) })
	atLeader(routes.Forecasts, func(t *term) http.Handler { return command(t, t.learning.setForecasts) })
	atLeader(routes.Lines, func(t *term) http.Handler { return command(t, t.geography.setLines) })
	atLeader(routes.Announce, func(t *term) http.Handler { return command(t, t.events.announce) })
	atLeader(routes.CancelEvents, func(t *term) http.Handler { return command(t, t.events.cancel) })
	atLeader(routes.Devices, func(t *term) http.Handler { return query(t, t.devices.list) })
	atLeader(routes.Settings, func(t *term) http.Handler { return query(t, t.devices.settings.list) })
	atLeader(routes.ChangeSettings, changeSettings)
	atLeader(routes.Allowance, func(t *term) http.Handler { return command(t, t.billing.setAllowance) })
	atLeader(routes.CorrectCellular, func(t *term) http.Handler { return command(t, t.viewing.correctCellular) })
	atLeader(routes.Hold, func(t *term) http.Handler { return command(t, t.commands.hold) })
	atLeader(routes.Replan, func(t *term) http.Handler { return command(t, t.commands.replan) })
	atLeader(routes.Rollback, func(t *term) http.Handler { return command(t, t.commands.rollback) })
	page := http.StripPrefix(console.Path, console.Handler())
	n.host.Mux.Handle("GET "+console.Path, n.host.Guard.Require(page, routes.Status.Roles...))
}
