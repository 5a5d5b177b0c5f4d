// Package fleetapi is the control plane's HTTP API: the operator's JSON types and client, and the
// messages between an access point's agent and its origin node. docs/api.md describes the JSON.
package fleetapi

// The operator's paths. Each needs an operator's credential, and any origin node answers it.
const (
	// PathStatus answers GET with a Status.
	PathStatus = "/v1/status"
	// PathAPs answers GET with []AP, and POST of []Registration by registering them.
	PathAPs = "/v1/aps"
	// PathCopies answers GET ?title=NAME with Copies.
	PathCopies = "/v1/copies"
	// PathRoads answers GET with Roads.
	PathRoads = "/v1/roads"
	// PathCity answers a PUT of a packed scenario.City with a Loaded.
	PathCity = "/v1/city"
	// PathForecasts takes a POST of []Forecast.
	PathForecasts = "/v1/forecasts"
	// PathLines answers a POST of []Line with LinesSet.
	PathLines = "/v1/lines"
	// PathTokens answers a POST of TokenRequest with []Token.
	PathTokens = "/v1/aps/tokens"
	// PathRetire takes a POST of Names.
	PathRetire = "/v1/aps/retire"
	// PathRevoke takes a POST of Names.
	PathRevoke = "/v1/aps/revoke"
	// PathReplan answers a POST of Replan with a Preview.
	PathReplan = "/v1/replan"
	// PathRollback takes a POST of Rollback.
	PathRollback = "/v1/rollback"
	// PathHold takes a POST of Hold.
	PathHold = "/v1/hold"
)
