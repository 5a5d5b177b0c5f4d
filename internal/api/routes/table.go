package routes

import (
	"net/http"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/title"
)

// A monitor changes nothing, and neither role gets a film's chunks.
const (
	monitor   = trust.RoleMonitor
	publisher = trust.RolePublisher
)

// done is the answer of a command that has nothing to say.
type done = struct{}

// The state of the cluster.
var (
	Status = read[fleetapi.Status]("getStatus", fleetapi.PathStatus, "The state of the origin, the fleet, and any rollout or repair").also(monitor)
	Nodes  = read[[]originapi.Node]("listNodes", originapi.PathNodes, "Each origin node's own state; it needs no leader").also(monitor)

	OpenAPI = read[map[string]any]("getOpenAPI", originapi.PathOpenAPI, "This description").also(monitor, publisher)
	Metrics = read[Text]("getMetrics", originapi.PathMetrics, "This node's metrics, in Prometheus's format").also(monitor)

	Passengers = read[fleetapi.Groups]("listPassengers", fleetapi.PathPassengers, "What passengers get, by line and vehicle").also(monitor).
			takes("search", "Only the names that contain this")
	Viewing = read[[]fleetapi.Viewing]("listViewing", fleetapi.PathViewing, "Each title's viewing time").also(monitor).
		takes("month", "Only this month, such as 2030-01")
)

// The history.
var (
	Incidents = fromHistory[fleetapi.Incident]("listIncidents", fleetapi.PathIncidents, "Stalls, slow starts and refusals, with their places and causes").
			takes("line", "Only this line").takes("vehicle", "Only this vehicle").takes("site", "Only this access point")
	Outages = fromHistory[fleetapi.Outage]("listOutages", fleetapi.PathOutages, "When access points were down, or their radios faulty").
		takes("site", "Only this access point")
	SiteHistory = fromHistory[fleetapi.SiteSums]("sumSites", fleetapi.PathSiteHistory, "What each access point did").
			takes("site", "Only this one").takes("hourly", hourly).takes("rank", "The order: "+fleetapi.SiteRankNames())
	LineHistory = fromHistory[fleetapi.GroupSums]("sumLines", fleetapi.PathLineHistory, "What each line's passengers got").
			takes("line", "Only this one").takes("hourly", hourly)
	VehicleHistory = fromHistory[fleetapi.GroupSums]("sumVehicles", fleetapi.PathVehicleHistory, "What each vehicle's passengers got").
			takes("vehicle", "Only this one").takes("hourly", hourly)
	CellularMonths = fromHistory[fleetapi.CellularSum]("sumCellular", fleetapi.PathCellularMonths, "Cellular bytes by month and vehicle").
			takes("vehicle", "Only this one")
)

const hourly = "true, for a row for each hour"

func fromHistory[Row any](name, path, summary string) *Route {
	return read[fleetapi.History[Row]](name, path, summary).also(monitor).
		takes("from", "The period's start, such as 2030-01-07T18:00:00Z; by default the history's").takes("to", "Its end; by default now").
		takes("limit", "At most so many rows")
}

// Access points and the city.
var (
	APs       = read[[]fleetapi.AP]("listAccessPoints", fleetapi.PathAPs, "Every access point, in order of index").also(monitor)
	Register  = command[[]fleetapi.Registration, done]("registerAccessPoints", fleetapi.PathAPs, "Register access points, or change their sites")
	APTokens  = command[fleetapi.TokenRequest, []fleetapi.Token]("issueAccessPointTokens", fleetapi.PathTokens, "Get enrolment tokens for access points")
	Retire    = command[fleetapi.Names, done]("retireAccessPoints", fleetapi.PathRetire, "Leave access points out of the next plan")
	RevokeAPs = command[fleetapi.Names, done]("revokeAccessPoints", fleetapi.PathRevoke, "End access points' credentials and tokens")

	Roads = read[fleetapi.Roads]("getRoads", fleetapi.PathRoads, "The city's roads").also(monitor)
	Lines = command[[]fleetapi.Line, fleetapi.LinesSet]("setLines", fleetapi.PathLines, "Replace the lines that tablets can follow")
	City  = command[Bytes, fleetapi.Loaded]("loadCity", fleetapi.PathCity, "Take a city as roadside load packs it").by(http.MethodPut).
		takes(fleetapi.ReplaceTraffic, "true, to give up the traffic that has been measured")

	Events       = read[[]fleetapi.Announced]("listEvents", fleetapi.PathEvents, "The crowds, closures and maintenance that are not over").also(monitor)
	Announce     = command[[]fleetapi.Event, fleetapi.EventIDs]("announceEvents", fleetapi.PathEvents, "Announce events, all or none")
	CancelEvents = command[fleetapi.EventIDs, done]("cancelEvents", fleetapi.PathCancelEvents, "Take events back")
)

// Devices.
var (
	Devices = read[fleetapi.Devices]("listDevices", fleetapi.PathDevices, "Access points and tablets, with their software and last contact").also(monitor).
		takes("kind", "Only ap or tablet").takes("state", "Only new, heard or quiet").takes("limit", "At most so many").
		takes("search", "Only those with this in their name, vehicle, district, group or version").takes("group", "Only the tablets of this group")
	Settings       = read[[]fleetapi.Setting]("listSettings", fleetapi.PathSettings, "What is set centrally for devices").also(monitor)
	ChangeSettings = command[[]fleetapi.Setting, done]("changeSettings", fleetapi.PathSettings, "Change settings, all or none; an empty value removes one")
	Allowance      = command[fleetapi.Allowance, done]("setAllowance", fleetapi.PathAllowance, "Set the cellular that all tablets may spend in a month")

	CorrectCellular = command[fleetapi.CellularCount, fleetapi.CorrectedCount]("correctCellular", fleetapi.PathCorrectCellular, "Replace a month's count of cellular")
)

// Plans.
var (
	Copies = read[fleetapi.Copies]("getCopies", fleetapi.PathCopies, "Where the active placement puts a title").also(monitor).
		takes("title", "The title's name")
	Forecasts = command[[]fleetapi.Forecast, done]("setForecasts", fleetapi.PathForecasts, "Set titles' forecasts for the next plan")
	Hold      = command[fleetapi.Hold, done]("hold", fleetapi.PathHold, "Begin or end a hold on new plans")
	Replan    = command[fleetapi.Replan, fleetapi.Preview]("replan", fleetapi.PathReplan, "Plan now, or preview a plan")
	Rollback  = command[fleetapi.Rollback, fleetapi.Preview]("rollback", fleetapi.PathRollback, "Go back to an earlier plan, or preview that")
)

// Titles.
var (
	Titles = read[[]originapi.Title]("listTitles", originapi.PathTitles, "The live and withdrawn titles").also(monitor, publisher)
	Title  = read[originapi.Title]("getTitle", originapi.PathTitle, "One title's entry").also(monitor, publisher).
		takes("name", "The title's name")
	Manifest = read[Bytes]("getManifest", originapi.PathManifest, "A version's manifest, for the next to be made from").also(publisher).
			takes(originapi.ParameterManifest, "The hash in the title's entry")
	Card = read[Bytes]("getCard", originapi.PathCard, "A version's poster and synopsis, for the next to be made from").also(publisher).
		takes(originapi.ParameterManifest, "The hash in the title's entry")

	Missing = ask[[]title.Hash, []title.Hash]("findMissing", originapi.PathMissing, "Those of some chunks that have to be uploaded").also(publisher)
	Upload  = ask[Bytes, Nothing]("upload", originapi.PathUpload, "Store a batch of chunks").also(publisher)
	Claim   = ask[originapi.Claim, originapi.Claimed]("claimTitle", originapi.PathClaim, "Ask to be the one who publishes a title").also(publisher)
	Unclaim = ask[originapi.Claim, done]("unclaimTitle", originapi.PathUnclaim, "End a claim").also(publisher)
	Commit  = command[originapi.Commit, originapi.Title]("commitTitle", originapi.PathCommit, "Publish a manifest whose chunks are uploaded").also(publisher)

	Withdraw = command[originapi.Change, originapi.Title]("withdrawTitle", originapi.PathWithdraw, "Stop new views of a title")
	Purge    = command[originapi.PurgeRequest, originapi.Title]("purgeTitle", originapi.PathPurge, "Delete a title's replaced versions, and all of a withdrawn one")
	LetBack  = command[originapi.LetBack, originapi.LetBackTitle]("letTitleBack", originapi.PathLetBack, "Make the film of a title that is held since a restore live again")
	Sweep    = command[Nothing, Nothing]("sweep", originapi.PathSweep, "Delete the chunks that no title names")

	Unconfirmed = read[[]string]("listUnconfirmed", originapi.PathUnconfirmed, "Wait until the access points that are up have every purge, and name the others")
	Awaited     = read[originapi.Awaited]("getAwaited", originapi.PathReopen, "The access points that a restored origin waits for").also(monitor, publisher)
	Reopen      = command[done, originapi.Awaited]("reopen", originapi.PathReopen, "Open a restored origin without the access points that it waits for")

	Lease    = read[originapi.LeaseState]("getLease", originapi.PathLease, "For how long views may begin without the origin").also(monitor, publisher)
	SetLease = command[originapi.LeaseTerm, originapi.LeaseTerm]("setLease", originapi.PathLease, "Set the term of leases, or end them with 0")
)

// Credentials, the audit log and backups.
var (
	Tokens  = command[originapi.TokenRequest, []trust.Token]("issueTokens", originapi.PathTokens, "Get an enrolment token for each name, in order")
	Revoke  = command[originapi.Subject, originapi.Revoked]("revoke", originapi.PathRevoke, "End a name's credentials and tokens")
	Holders = read[[]originapi.Holder]("listHolders", originapi.PathHolders, "The credentials on record, and how far each has followed the keys")
	Revoked = read[trust.RevocationList]("listRevoked", originapi.PathRevoked, "The sealed list of revocations, for roadside keys rotate")
	Vouch   = command[done, originapi.Vouched]("vouch", originapi.PathVouch, "Have a restored origin renew certificates of a retired authority")

	Audit = read[[]originapi.Action]("listAudit", originapi.PathAudit, "A page of the audit log").
		takes("after", "Only the entries after the one with this ID").takes("since", "Only those since this time, in RFC 3339")
	Mark = read[originapi.Mark]("getMark", originapi.PathMark, "A mark of the audit log, to send with a command")

	Backup     = read[CBOR]("getBackup", originapi.PathBackup, "The origin's metadata, for roadside backup")
	NoteBackup = ask[originapi.WholeBackup, done]("noteBackup", originapi.PathBackup, "Say that a backup is whole, for the metric of its age")
	Download   = ask[[]title.Hash, Bytes]("download", originapi.PathDownload, "A batch of chunks, for roadside backup")
	Lost       = read[[]title.Hash]("listLost", originapi.PathLost, "The objects that no node can give")

	Backups      = read[[]originapi.WatchedBackup]("listBackups", originapi.PathBackups, "The backup folders whose age is watched").also(monitor)
	WatchBackup  = ask[originapi.BackupFolder, done]("watchBackup", originapi.PathBackups, "Say that a backup has begun in a folder")
	ForgetBackup = command[originapi.BackupFolder, done]("forgetBackup", originapi.PathForgetBackup, "Give up a backup folder, so that its age raises no alert")
)
