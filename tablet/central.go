package tablet

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/device"
)

const (
	// settingsFile, in the spool, has the central settings as the origin signed them.
	settingsFile = "settings"
	// checkInEvery is the time between check-ins, which ride on hellos. A city's 60,000 tablets then send 70 a second.
	checkInEvery = 15 * time.Minute
	// Without an access point, one goes over cellular after cellularCheckIn, and costs a handshake. It is
	// not tried within cellularPause of the start or of a failure, which is more than most gaps between two.
	cellularCheckIn, cellularPause = time.Hour, 5 * time.Minute
	// greetEvery is how long a tablet that stands in range must have had no reason for a hello, before it says one anyway.
	greetEvery = time.Minute
)

// central keeps the tablet on the origin's list of devices, and under the settings that operators have made there.
type central struct {
	tablet *Tablet
	held   atomic.Pointer[signedSettings]
	// checkedIn is nil while the origin has not been told of this run, or of the settings in force.
	checkedIn atomic.Pointer[time.Time]
	greeted   atomic.Bool
	// taking guards changes to held, and saving the file.
	taking, saving sync.Mutex
}

type signedSettings struct {
	device.Settings
	signed trust.Signed
}

// recall puts the saved settings in force. They were verified when they came, and outlast a rotation of the keys.
func (c *central) recall(t *Tablet) {
	c.tablet = t
	saved := &signedSettings{}
	err := fs.ErrNotExist
	if t.cfg.Spool != "" {
		err = t.spool.load(settingsFile, &saved.signed)
	}
	if err == nil {
		err = wire.CBOR.Unmarshal(saved.signed.Payload, &saved.Settings)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the central settings are lost until an access point is met", "error", err)
	}
	c.enforce(saved)
}

func (c *central) enforce(settings *signedSettings) {
	c.held.Store(settings)
	limit, _ := device.CellularCap.In(settings.Values)
	c.tablet.allowance.setCentralLimit(limit)
}

// ageLimit gives the lower of the tablet's own and the central one, or nil.
func (c *central) ageLimit() *int {
	own := c.tablet.cfg.AgeLimit
	limit, isSet := device.AgeLimit.In(c.held.Load().Values)
	if !isSet || own != nil && *own < limit {
		return own
	}
	return &limit
}

// stampToBeat is zero for settings whose key has been retired. They may be a thief's, with a stamp that no other would pass.
func (c *central) stampToBeat() device.Stamp {
	held := c.held.Load()
	if held.signed.Signature == nil {
		return device.Stamp{}
	}
	settings, _ := fleetapi.VerifySettings(c.tablet.cfg.Bundle, held.signed)
	return settings.Stamp
}

// take puts settings in force, if the origin has signed them since the last. The caller doesn't hold the tablet's lock.
func (c *central) take(signed trust.Signed) {
	t := c.tablet
	c.taking.Lock()
	defer c.taking.Unlock()
	settings, err := fleetapi.VerifySettings(t.cfg.Bundle, signed)
	if err != nil || !settings.Stamp.Replaces(c.stampToBeat()) {
		return
	}
	c.enforce(&signedSettings{settings, signed})
	c.checkedIn.Store(nil)
	slog.Info("the central settings have changed", "settings", settings.Values)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.spawn(c.save)
}

func (c *central) save() {
	c.saving.Lock()
	defer c.saving.Unlock()
	err := c.tablet.spool.keep(settingsFile, c.held.Load().signed)
	if err != nil {
		slog.Warn("a restart would forget the central settings until an access point is met", "error", err)
	}
}

func (c *central) isDue(after time.Duration) bool {
	last := c.checkedIn.Load()
	return last == nil || time.Since(*last) >= after
}

func (c *central) checkIn() *device.CheckIn {
	return &device.CheckIn{Version: version.Current(), Vehicle: c.tablet.cfg.Vehicle, Settings: c.held.Load().Stamp}
}

func (c *central) delivered(checkIn *device.CheckIn) {
	if checkIn != nil && checkIn.Settings == c.held.Load().Stamp {
		c.checkedIn.Store(new(time.Now()))
	}
}

// hello greets an access point, with a check-in if one is due, and takes any settings that come back.
func (c *central) hello(ctx context.Context, client *apapi.Client, hello apapi.Hello) (apapi.Welcome, error) {
	c.greeted.Store(true)
	hello.Settings = c.held.Load().Stamp
	if c.isDue(checkInEvery) {
		hello.CheckIn, hello.Settings = c.checkIn(), c.stampToBeat()
	}
	welcome, err := client.Hello(ctx, hello)
	if err != nil {
		return welcome, err
	}
	if welcome.CheckedIn {
		c.delivered(hello.CheckIn)
	}
	if welcome.Settings != nil {
		c.take(*welcome.Settings)
	}
	return welcome, nil
}

// run keeps in touch for a tablet that stands still, or meets no access point, until it stops.
func (c *central) run() {
	t, called := c.tablet, time.Now()
	for pause.For(t.life, greetEvery) {
		greeted := c.greeted.Swap(false)
		t.mu.Lock()
		if !greeted && t.radio != nil {
			t.radio.hello(nil, nil)
		}
		t.mu.Unlock()
		if t.origin != nil && c.isDue(cellularCheckIn) && time.Since(called) >= cellularPause {
			called = time.Now()
			c.checkInOverCellular()
		}
	}
}

// checkInOverCellular is not held to the central cap, so that a wrong one can be put right.
func (c *central) checkInOverCellular() {
	t := c.tablet
	options := originapi.Options{Dial: t.allowance.underOwnCap(t.cfg.Cellular.Dial), WrapTransport: t.cfg.Cellular.Wrap, Cellular: true}
	origin := originapi.New(t.cfg.Origins, t.cfg.Bundle, options)
	defer origin.Close()
	ctx, cancel := context.WithTimeout(t.life, seconds(cellularReport))
	defer cancel()
	var signed trust.Signed
	checkIn := c.checkIn()
	err := origin.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathCheckIn, checkIn, &signed)
	if err == nil || wire.Status(err)/100 == 4 { // Asking again soon would only cost data.
		c.delivered(checkIn)
	}
	if err == nil {
		c.take(signed)
	}
}
