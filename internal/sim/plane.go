package sim

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// Plane is the control plane of a simulation: the catalogue, and what each access point holds.
//
// The simulator moves in steps of at most a second. Between steps, one goroutine calls Advance.
// During a step, many call the other methods, but only one at a time for any one access point.
type Plane interface {
	// Advance moves to the start of a step. events are those that happen during it. The simulator
	// itself applies them to radios and backhauls, at their exact times.
	Advance(now float64, events []scenario.Event, rows *score.Shard) error

	// Ladder gives the renditions of the version of a title that a new view gets, and Title the
	// reverse. A ladder's tracks have IDs in a row.
	Ladder(title int32) []*chunk.Track
	Title(track chunk.TrackID) (title int32, rung int)

	// Held gives the placed copies that an access point offers. It changes only with Version.
	placement.Map
	Version(ap int32) uint64
	// Forecast gives the placement that the origin guides tablets by.
	Forecast() placement.Map
	// Dark reports whether the origin has noticed that the access point is gone.
	Dark(ap int32) bool

	// News gives the bytes of orders and the like that the access point has been sent since the last call.
	News(ap int32) int

	// Disk gives the room that is left for spare chunks, and the filling that waits.
	Disk(ap int32) (spareRoom int64, class serve.FillClass, fillBytes int64)
	// Filled reports bytes of filling that the access point's downlink carried in this step. They
	// are at most what Disk gave. viewerBytes is what viewers took of the downlink in the step.
	// It is called for every powered access point that moved any bytes, and gives the origin's part of the filling.
	Filled(ap int32, from, to float64, fillBytes, viewerBytes int64, rows *score.Shard) (fromOrigin int64)

	// Settled reports that no repair or rollout is left to wait for, once the viewers are gone.
	Settled() bool
	// Finish writes the last rows, such as the audit of what was held, and gives the figures.
	Finish(now float64, rows *score.Shard) (score.Control, error)
}
