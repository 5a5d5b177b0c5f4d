// Package agent is an access point's control client. It keeps one stream open to one origin node,
// sends the access point's reports up it, and passes on the orders and news that come down.
package agent

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
)

// maxWaiting bounds the contacts, and the views, that wait while the origin is out of reach.
const maxWaiting = 8 * fleetapi.MaxObserved

// Station is the access point that an agent speaks for. Its methods are called from several
// goroutines. Only Order may wait for the disk, and none for the network.
type Station interface {
	// State gives holder.Holder.Report, and the recent load and service.
	State() (duty.Report, flow.Load, fleetapi.Service)
	// Lacks names the tables of the shares that holder.Holder.Lacks gives.
	Lacks(order *duty.Order) []placement.Digest
	// Order takes an order, with those tables. The agent has checked the record's signature.
	Order(order *duty.Order, tables ...*placement.TableFile) error
	// Tables names those that are in use. The agent keeps no others.
	Tables() []placement.Digest
}

// Config sets up an Agent.
type Config struct {
	// Origin has the access point's credential, and Bundle checks the origin's signatures.
	Origin *originapi.Client
	Bundle *trust.Bundle
	// Index is what Identify gave.
	Index int32
	// Address is the host:port at which peers reach the access point. If the host is empty or
	// unspecified, the origin puts in the one that it sees.
	Address string
	Station Station
	// List, if set, is kept in step with the origin's. Otherwise the agent keeps only its version.
	List *withhold.Holder
	// Openness and Passes, if set, are kept up with the origin's too.
	Openness *Openness
	Passes   *Passes
	// Settings, if set, gets what operators have set.
	Settings Settings
	// TableFolder is where track tables are kept, and nothing else. Without one they stay in memory.
	TableFolder string
	// OpenTable, if set, stands in for the function of that name, so that many agents in one process
	// can share its work.
	OpenTable TableOpener
	// Busy, if set, reports whether reading a table should leave most of the processor to viewers.
	Busy func() bool
	// Trouble, if set, is told why streams fail.
	Trouble *Trouble
	// Log may be nil.
	Log *slog.Logger
}

// Agent is a control client. Its methods are safe for concurrent use.
type Agent struct {
	config    Config
	directory directory
	changed   chan struct{}
	tables    tables
	inbox     inbox
	// waiting is the newest order, until its tables are here. Only workOnDisk uses it.
	waiting   *duty.Order
	connected atomic.Bool
	list      *listLine
	heardAt   atomic.Pointer[time.Time]
	fill      fillMeter
	guides    *guideLine
	reports   *reportQueue
	// tried lists the nodes that have been left or drawn since a stream last worked. Run and awaitBetter use it in turn.
	tried []string
	// catchingUp guards caughtUpAt, and is held during CatchUp's call.
	catchingUp *semaphore.Weighted
	caughtUpAt time.Time

	mu   sync.Mutex
	want *tableRequest
	// missed is a table that no order waits for. One beat asks for it.
	missed   *tableRequest
	atlas    placement.Digest
	contacts []contact
	views    []apapi.View
	checkIns []device.Contact
}

type contact struct {
	trip         uint64
	enter, leave time.Time
}

// Identify asks for the index of the access point whose credential the client has. It never
// changes, so save it, and an access point can start without the origin.
func Identify(ctx context.Context, origin *originapi.Client) (index int32, err error) {
	err = origin.Call(ctx, wire.CBOR, http.MethodGet, fleetapi.PathSelf, nil, &index)
	return index, err
}

// New makes an agent, which does nothing until Run.
func New(config Config) *Agent {
	config.Log = cmp.Or(config.Log, slog.Default())
	config.Trouble = cmp.Or(config.Trouble, &Trouble{})
	config.Settings = cmp.Or[Settings](config.Settings, &unusedSettings{})
	if config.OpenTable == nil {
		config.OpenTable = OpenTable
	}
	return &Agent{
		config: config, directory: directory{origin: config.Origin, pages: map[int32]*page{}}, catchingUp: semaphore.NewWeighted(1),
		list: newListLine(config.List), reports: newReportQueue(),
		changed: make(chan struct{}, 1), fill: fillMeter{since: time.Now()}, guides: newGuideLine(), inbox: inbox{filled: make(chan struct{}, 1)},
		tables: tables{
			folder: config.TableFolder, inMemory: config.OpenTable, busy: config.Busy,
			reads: diskcall.NewGuard(readWait, mostReads), writes: diskcall.NewGuard(writeWait, 1),
			open: map[placement.Digest]*placement.TableFile{},
		},
	}
}

// Changed has the station's report sent now, ahead of the next heartbeat. It never blocks.
func (a *Agent) Changed() {
	select {
	case a.changed <- struct{}{}:
	default:
	}
}

// Connected reports whether an origin node is answering.
func (a *Agent) Connected() bool { return a.connected.Load() && a.quiet() < silence }

// Atlas names the blob of the newest atlas. It is zero if there is none.
func (a *Agent) Atlas() placement.Digest {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.atlas
}

// Contact reports a contact that has ended. Trip is the tablet's random number for its trip.
func (a *Agent) Contact(trip uint64, enter, leave time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.contacts) < maxWaiting {
		a.contacts = append(a.contacts, contact{trip, enter, leave})
	}
}

// Viewed reports views that a tablet has finished.
func (a *Agent) Viewed(views ...apapi.View) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.views = append(a.views, views[:min(len(views), maxWaiting-len(a.views))]...)
}

// Reported passes on a tablet's report, unless that is nil, and answers for that and for the earlier ones that are awaited.
func (a *Agent) Reported(report *experience.Report, awaited []uint64) experience.Custody {
	return a.reports.take(report, awaited)
}

// beat takes the next message from the station and from what waits.
func (a *Agent) beat() *fleetapi.Beat {
	var beat fleetapi.Beat
	beat.Report, beat.Load, beat.Service = a.config.Station.State()
	a.addVisits(&beat)
	a.mu.Lock()
	defer a.mu.Unlock()
	beat.FillRate = a.fill.read(time.Now())
	for _, c := range next(&a.contacts) {
		beat.Contacts = append(beat.Contacts, fleetapi.Contact{
			Trip: c.trip, Enter: float32(time.Since(c.enter).Seconds()), Leave: float32(time.Since(c.leave).Seconds()),
		})
	}
	beat.Views = next(&a.views)
	request := cmp.Or(a.want, a.missed, &tableRequest{})
	beat.Want, beat.Bases = request.want, request.bases
	a.missed = nil // The origin repeats no order while a table is wanted.
	beat.Reports = a.reports.due()
	beat.CheckIns = next(&a.checkIns)
	return &beat
}

var started = time.Now()

func steadySeconds() float64 { return time.Since(started).Seconds() }

func next[T any](waiting *[]T) []T {
	n := min(len(*waiting), fleetapi.MaxObserved)
	taken := (*waiting)[:n:n]
	*waiting = (*waiting)[n:]
	return taken
}

// hear takes nothing from a node that the access point must not follow.
func (a *Agent) hear(news *fleetapi.News) error {
	if err := a.hearAccess(news, fromStream); err != nil {
		return err
	}
	if news.Pages != nil {
		a.directory.announce(news.Pages)
	}
	if news.Settings != nil {
		a.config.Settings.Take(news.Settings)
	}
	a.reports.hear(news)
	a.passOnHot(news)
	a.inbox.put(news)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.atlas = cmp.Or(news.Atlas, a.atlas)
	return nil
}
