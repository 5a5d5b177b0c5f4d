// Package settings keeps a tablet under the settings that operators have made at the origin, and on its list of devices.
package settings

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/tablet/internal/link"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

const (
	// File and its twin have the central settings, as the origin signed them, so that one lost file lifts no limit.
	File, twinFile = "settings", "settings.twin"
	// checkInEvery is the time between check-ins, which ride on hellos. A city's 60,000 tablets then send 70 a second.
	checkInEvery = 15 * time.Minute
	// CellularCheckIn is when one goes over cellular, without an access point. That costs a handshake. It is
	// not tried within cellularPause of the start or of a failure, which is more than most gaps between two.
	CellularCheckIn, cellularPause = time.Hour, 5 * time.Minute
	// greetEvery is how long a tablet that stands in range must have had no reason for a hello, before it says one anyway.
	greetEvery = time.Minute
	// checkInWithin bounds one over cellular.
	checkInWithin = 45 * time.Second
)

var errSettingsLost = errors.New("the tablet's central settings are damaged or another cluster's, and the origin has yet to give them again")

// Central keeps the tablet on the origin's list of devices, and under the settings that operators have made there.
// Every look-up and lease has the settings, so no view begins under older ones than it does.
type Central struct {
	cfg  Config
	held atomic.Pointer[Signed]
	// checkedIn is nil while the origin has not been told of this run, or of the settings in force.
	checkedIn atomic.Pointer[time.Time]
	greeted   atomic.Bool
	// areLost is set from finding the saved settings damaged until the origin's word has come.
	areLost atomic.Bool
	saver   *durable.Saver
	// taking guards changes to held, and overruled.
	taking sync.Mutex
	// overruled is the stamp of the last settings that the origin's own word has replaced.
	overruled device.Stamp
}

// Signed are settings, with the origin's signature. Once they are in force, Values are those for the tablet's group, and
// Cluster is the tablet's own if they name none.
type Signed struct {
	device.Settings
	signed trust.Signed
}

// Config is what the settings need.
type Config struct {
	Bundle         *trust.Bundle
	Spool          *spool.Store
	Links          *link.Links
	Vehicle, Group string
	// Cluster gives the tablet's, or 0. It takes no other's settings.
	Cluster func() withheld.Cluster
	// SetCap is given the central cap on cellular, which is 0 for none.
	SetCap func(int64)
}

// Open puts the saved settings in force. They were verified when they came, and outlast a rotation of the keys.
func Open(cfg Config) *Central {
	c := &Central{cfg: cfg}
	c.saver = durable.NewSaver(c.save, func(err error) {
		slog.Warn("the central settings can't be saved yet", "error", err)
	})
	c.enforce(&Signed{})
	first, firstErr := c.load(File)
	twin, twinErr := c.load(twinFile)
	switch {
	case firstErr == nil: // It is written first, so it is never the older.
		c.enforce(first)
	case twinErr == nil:
		c.enforce(twin)
	case !errors.Is(firstErr, fs.ErrNotExist) || !errors.Is(twinErr, fs.ErrNotExist):
		slog.Warn("the central settings are lost, so nothing is listed until they have come again", "error", errors.Join(firstErr, twinErr))
		c.areLost.Store(true)
	}
	if first.Stamp != twin.Stamp {
		c.saver.Changed()
	}
	c.FollowCluster()
	return c
}

// FollowCluster drops the settings of a cluster that the tablet has left. They count as lost until the new one has told
// its own, since those may have limits too. The files stay until then, so that a restart finds the same.
func (c *Central) FollowCluster() {
	c.taking.Lock()
	defer c.taking.Unlock()
	if c.held.Load().Cluster.Differs(c.cfg.Cluster()) {
		c.areLost.Store(true)
		c.enforce(&Signed{})
		c.overruled = device.Stamp{}
		c.checkedIn.Store(nil)
	}
}

// InForce gives the settings as they are now.
func (c *Central) InForce() *Signed { return c.held.Load() }

// HasAny reports that the origin has given settings.
func (c *Central) HasAny() bool { return c.held.Load().signed.Signature != nil }

// IsLost reports that the saved settings were damaged, and have yet to come again.
func (c *Central) IsLost() bool { return c.areLost.Load() }

func (c *Central) load(name string) (*Signed, error) {
	saved := &Signed{}
	err := c.cfg.Spool.Load(name, &saved.signed)
	if err != nil {
		return saved, err
	}
	return saved, wire.CBOR.Unmarshal(saved.signed.Payload, &saved.Settings)
}

func (c *Central) enforce(settings *Signed) {
	settings.Values = settings.For(c.cfg.Group)
	if settings.signed.Signature != nil {
		settings.Cluster = cmp.Or(settings.Cluster, c.cfg.Cluster())
	}
	c.held.Store(settings)
	limit, _ := device.CellularCap.In(settings.Values)
	c.cfg.SetCap(limit)
}

// AgeLimit gives the lower of a seat's own and the central one, or nil.
func (c *Central) AgeLimit(own *int) *int {
	limit, isSet := device.AgeLimit.In(c.held.Load().Values)
	if !isSet || own != nil && *own < limit {
		return own
	}
	return &limit
}

// stampToBeat is zero for settings whose key has been retired. They may be a thief's, with a stamp that no other would pass.
func (c *Central) stampToBeat() device.Stamp {
	held := c.held.Load()
	if held.signed.Signature == nil {
		return device.Stamp{}
	}
	settings, _ := fleetapi.VerifySettings(c.cfg.Bundle, held.signed)
	return settings.Stamp
}

// Take puts settings in force, if the origin has signed them since the last.
func (c *Central) Take(signed trust.Signed) { c.takeAfter(nil, signed) }

// takeAfter is take for settings that the origin is known to have given after some others, which may be nil. They replace
// those whatever the stamps say, since those may be from an era that has been given up. It reports another cluster's, which it leaves.
func (c *Central) takeAfter(earlier *Signed, signed trust.Signed) (isForeign bool) {
	c.FollowCluster()
	c.taking.Lock()
	defer c.taking.Unlock()
	settings, err := fleetapi.VerifySettings(c.cfg.Bundle, signed)
	switch {
	case err != nil:
		return false
	case settings.Cluster.Differs(c.cfg.Cluster()):
		return true
	case c.held.Load() == earlier && settings.Stamp != earlier.Stamp:
		c.overruled = earlier.Stamp
	case settings.Stamp == c.overruled || !settings.Stamp.Succeeds(c.stampToBeat()):
		return false
	}
	c.enforce(&Signed{settings, signed})
	c.checkedIn.Store(nil)
	slog.Info("the central settings have changed", "settings", c.held.Load().Values)
	c.areLost.Store(false)
	c.saver.Changed()
	return false
}

// TakeCurrent takes the settings in an answer of the origin's to this tablet. They are nil if none were ever made.
// If the answer has the tablet's nonce, whenAsked is what it held when it drew that.
func (c *Central) TakeCurrent(signed *trust.Signed, whenAsked *Signed) {
	c.FollowCluster()
	isNews := signed != nil && !bytes.Equal(signed.Signature, c.held.Load().signed.Signature)
	if isNews && c.takeAfter(whenAsked, *signed) {
		return
	}
	if c.areLost.Swap(false) {
		c.saver.Changed()
	}
}

func (c *Central) save() error {
	spool, signed := c.cfg.Spool, c.held.Load().signed
	if signed.Signature == nil {
		spool.Discard(File)
		spool.Discard(twinFile)
		return nil
	}
	err := spool.Keep(File, signed)
	if err != nil {
		return err
	}
	return spool.Keep(twinFile, signed)
}

// IsDue reports that the origin has had no check-in for some time, or none under the settings in force.
func (c *Central) IsDue(after time.Duration) bool {
	last := c.checkedIn.Load()
	return last == nil || time.Since(*last) >= after
}

func (c *Central) checkIn() *device.CheckIn {
	return &device.CheckIn{Version: version.Current(), Vehicle: c.cfg.Vehicle, Group: c.cfg.Group, NoGroup: c.cfg.Group == "", Settings: c.held.Load().Stamp}
}

func (c *Central) delivered(checkIn *device.CheckIn) {
	if checkIn != nil && checkIn.Settings == c.held.Load().Stamp {
		c.checkedIn.Store(new(time.Now()))
	}
}

// Hello greets an access point, with a check-in if one is due, and takes any settings that come back from its own cluster.
func (c *Central) Hello(ctx context.Context, client *apapi.Client, hello apapi.Hello) (apapi.Welcome, error) {
	c.greeted.Store(true)
	hello.Settings = c.held.Load().Stamp
	if c.IsDue(checkInEvery) {
		hello.CheckIn, hello.Settings = c.checkIn(), c.stampToBeat()
	}
	welcome, err := client.Hello(ctx, hello)
	if err != nil || welcome.List.Cluster.Differs(c.cfg.Cluster()) {
		return welcome, err
	}
	if welcome.CheckedIn {
		c.delivered(hello.CheckIn)
	}
	if welcome.Settings != nil {
		c.Take(*welcome.Settings)
	}
	return welcome, nil
}

// Start keeps the settings saved, and keeps in touch for a tablet that stands still or meets no access point.
// greet says a hello to the one in range, if any is.
func (c *Central) Start(tasks *task.Group, greet func()) {
	tasks.Spawn(func() { c.saver.Run(tasks.Life) })
	tasks.Spawn(func() { c.keepInTouch(tasks.Life, greet) })
}

func (c *Central) keepInTouch(ctx context.Context, greet func()) {
	for called := time.Now(); pause.For(ctx, greetEvery); {
		if !c.greeted.Swap(false) {
			greet()
		}
		if c.cfg.Links.Origin != nil && c.IsDue(CellularCheckIn) && time.Since(called) >= cellularPause {
			called = time.Now()
			_ = c.CheckInOverCellular(ctx) // It stays due.
		}
	}
}

// CheckInOverCellular is not held to the central cap, so that a wrong one can be put right.
func (c *Central) CheckInOverCellular(ctx context.Context) error {
	origin := c.cfg.Links.OriginUnderOwnCap(c.cfg.Bundle)
	defer origin.Close()
	ctx, cancel := context.WithTimeout(ctx, checkInWithin)
	defer cancel()
	var signed trust.Signed
	checkIn := c.checkIn()
	err := origin.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathCheckIn, checkIn, &signed)
	mayPass := wire.Status(err) == http.StatusTooManyRequests || wire.Status(err) == http.StatusUnauthorized && !c.cfg.Bundle.Anonymous()
	if err == nil || wire.Status(err)/100 == 4 && !mayPass { // Asking again soon would only cost data.
		c.delivered(checkIn)
	}
	if err == nil {
		c.TakeCurrent(&signed, nil)
	}
	return err
}

// RecoverIfLost comes before a chunk is fetched over cellular, since lost settings may have had a cap.
func (c *Central) RecoverIfLost(ctx context.Context) error {
	if !c.areLost.Load() {
		return nil
	}
	err := c.CheckInOverCellular(ctx)
	if err != nil {
		return fmt.Errorf("%w: %v", errSettingsLost, err) //nolint:errorlint // Its status says nothing of the chunk.
	}
	return nil
}
