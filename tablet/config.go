package tablet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
)

// Config describes a tablet. Bundle, Locator and Physics are required.
type Config struct {
	// Bundle is the cluster's trust and the tablet's credential, from LoadBundle.
	Bundle *Bundle
	// Locator says which access point is in range.
	Locator Locator
	// Physics gives the tablet's capacity, the links' expected rates and the start-up time.
	// Start from DefaultPhysics. A cellular rate of 0 turns the fallback off.
	Physics Physics

	// Origins are the origin nodes' addresses, and Cellular is the way to them. A tablet without
	// any reaches the origin only through access points.
	Origins  []string
	Cellular Link
	// CellularCap is the most bytes that may go over cellular in a calendar month, by UTC. 0 means no cap. The
	// count outlasts a restart if there is a Spool. At the cap, what the roadside can't give fails with ErrCellularCap.
	CellularCap int64
	// LicenceServer is the URL to which players' requests for DRM licences go over cellular. Without it they go only
	// through access points, to the server that those have been given.
	LicenceServer string

	// AgeLimit, if set, leaves only the titles that are rated for that age or a lower one.
	AgeLimit *int
	// Screen, if set, is the largest that any player is taken to have. None gets a larger picture than fills it.
	Screen Screen
	// Translations are files with the page's words in other languages, of which the first is shown first. Each has the form of /page/english.json.
	Translations [][]byte

	// Vehicle and Line name the tablet's reports of what passengers get. A Route's line takes the place of Line.
	Vehicle, Line string
	// Group, if set, names the group whose central settings the tablet follows.
	Group string

	// AllowOrigins are the web origins, such as https://films.example, whose pages may use Handler as its own page
	// does. Handler also answers to their host names, and otherwise only to IP addresses and localhost.
	AllowOrigins []string
	// Operators are the networks that Handler trusts as it does loopback. They must have no passengers.
	Operators []netip.Prefix

	// Spool is a folder for this tablet alone. Chunks, the views of Handler and the placement number are
	// kept there, and outlast a restart. If it is empty they are held in memory.
	Spool string
	// Stock is a folder for the tablet's own stock, which has what Physics.TabletGB leaves beyond 2 GB. The default is
	// "stock" in the Spool. With neither folder there is no stock.
	Stock string
	// ServesSeats says that a vehicle's passengers share the tablet. Their views then get 8 GB before the stock gets any.
	ServesSeats bool
	// Shared lets the tablets of one process keep one copy of what they have in common.
	Shared *Shared
	// Observer is told what the tablet does.
	Observer Observer

	// Policy, Seed and History are for drills: another way of fetching to compare with, repeatable
	// route guesses, and a record for the checker.
	Policy  fetch.Policy
	Seed    uint64
	History history.Sink
}

func (c *Config) check() error {
	if c.CellularCap < 0 {
		return errors.New("a cap on cellular can't be negative")
	}
	if c.AgeLimit != nil && *c.AgeLimit < 0 {
		return errors.New("an age limit can't be negative")
	}
	if c.Screen != (Screen{}) && min(c.Screen.Width, c.Screen.Height) <= 0 {
		return errors.New("a screen's width and height must be above 0")
	}
	err := errors.Join(experience.CheckName(c.Vehicle), experience.CheckName(c.Line), device.CheckGroup(c.Group))
	if err != nil {
		return fmt.Errorf("the name of the vehicle or the line: %w", err)
	}
	c.Physics.TabletMixGB = nil // This one has TabletGB.
	return c.Physics.Validate()
}

// Bundle is what a tablet checks the origin and the access points against, and the credential that
// it shows them.
type Bundle = trust.Bundle

// LoadBundle reads the bundle.pem that "roadside init" wrote, and the tablet.pem beside it. Without that,
// only an open catalogue plays. Path may also be a tablet's credential, which holds the bundle too.
func LoadBundle(path string) (*Bundle, error) { return trust.LoadTabletBundle(path) }

// Screen is a size in the device's own pixels.
type Screen = display.Size

// Physics is a city.json.
type Physics = scenario.Physics

// DefaultPhysics gives the reference city's figures.
func DefaultPhysics() Physics { return scenario.Reference() }

// Link is a way onto a network. The zero value uses the machine's own routing.
type Link struct {
	// Dial opens connections, for example on one interface.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Wrap goes around the HTTP transport, above TLS.
	Wrap func(http.RoundTripper) http.RoundTripper
}

// Observer has hooks for what a tablet does. Any may be nil. One tablet calls them one at a time,
// with its lock held: they must be quick, and must not call the tablet.
type Observer struct {
	// Transfer is told of each piece of a chunk. A piece that came by radio is reported once its
	// chunk is verified or given up, and not at all if the chunk fails its hash.
	Transfer func(Transfer)
	// Stocked is told of each piece of a chunk that came for the tablet's own stock.
	Stocked func(Stocking)
	// Unstocked is told of each chunk that is deleted from that stock. It alone may be called without the lock.
	Unstocked func(track uint64, chunk int32)
	// Handed is told of each chunk that a player is given.
	Handed func(Handover)
	// Verdict is told how long it took to learn that an access point would not deliver.
	Verdict func(time.Duration)
	// Joined is told of each access point that the tablet joins.
	Joined func(ap int32)
	// Named is told the same access point's name, just before.
	Named func(name string)
}

// Source says where a piece of a chunk came from.
type Source string

// The sources, named as in the transfer log.
const (
	Placed   Source = "placed"   // an access point's placed copy
	Passed   Source = "passed"   // relayed or staged by an access point
	Cellular Source = "cellular" // the origin
	Kept     Source = "kept"     // still on the tablet, from the radio during an earlier view or for its stock
	// KeptCellular is as Kept, for a chunk of which some came over cellular.
	KeptCellular Source = "kept_cellular"
)

// Transfer is one piece of a chunk, with the times of its first and last byte.
type Transfer struct {
	Source Source
	AP     int32 // Unknown for Cellular, Kept and KeptCellular
	// Label is the one that the view was opened with, and Track the path of a media playlist.
	Label        int32
	Title, Track string
	Chunk        int32
	// Rung is the track's place in its ladder, from 0 for the largest. It is 0 for a track in none.
	Rung        int
	Bytes       int64
	First, Last time.Time
}

// Stocking is one piece of a chunk for the stock. The tablet knows its track only by number.
type Stocking struct {
	AP          int32
	Track       uint64
	Chunk       int32
	Bytes       int64
	First, Last time.Time
	// Stored says that the chunk is now in the stock.
	Stored bool
}

// Handover says in which rung a player was given a chunk, and when. The fields are as in Transfer.
type Handover struct {
	Label        int32
	Title, Track string
	Chunk        int32
	Rung         int
	At           time.Time
}

func (o Observer) transfers(pieces ...Transfer) {
	for _, piece := range pieces {
		if o.Transfer != nil && piece.Bytes > 0 {
			o.Transfer(piece)
		}
	}
}
