package tablet

import (
	"bytes"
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
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/device"
)

const (
	// The spool has the central settings twice, as the origin signed them, so that one lost file lifts no limit.
	settingsFile, settingsTwin = "settings", "settings.twin"
	// checkInEvery is the time between check-ins, which ride on hellos. A city's 60,000 tablets then send 70 a second.
	checkInEvery = 15 * time.Minute
	// Without an access point, one goes over cellular after cellularCheckIn, and costs a handshake. It is
	// not tried within cellularPause of the start or of a failure, which is more than most gaps between two.
	cellularCheckIn, cellularPause = time.Hour, 5 * time.Minute
	// greetEvery is how long a tablet that stands in range must have had no reason for a hello, before it says one anyway.
	greetEvery = time.Minute
)

var errSettingsLost = errors.New("the tablet's central settings are damaged, and the origin has yet to give them again")

// central keeps the tablet on the origin's list of devices, and under the settings that operators have made there.
// Every look-up and lease has the settings, so no view begins under older ones than it does.
type central struct {
	tablet *Tablet
	held   atomic.Pointer[signedSettings]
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

type signedSettings struct {
	device.Settings
	signed trust.Signed
}

// recall puts the saved settings in force. They were verified when they came, and outlast a rotation of the keys.
func (c *central) recall(t *Tablet) {
	c.tablet = t
	c.saver = durable.NewSaver(c.save, func(err error) {
		slog.Warn("the central settings can't be saved yet", "error", err)
	})
	c.enforce(&signedSettings{})
	if t.cfg.Spool == "" {
		return
	}
	first, firstErr := c.load(settingsFile)
	twin, twinErr := c.load(settingsTwin)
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
}

func (c *central) load(name string) (*signedSettings, error) {
	saved := &signedSettings{}
	err := c.tablet.spool.load(name, &saved.signed)
	if err != nil {
		return saved, err
	}
	return saved, wire.CBOR.Unmarshal(saved.signed.Payload, &saved.Settings)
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
func (c *central) take(signed trust.Signed) { c.takeAfter(nil, signed) }

// takeAfter is take for settings that the origin is known to have given after some others, which may be nil. They replace
// those whatever the stamps say, since a cluster that is founded anew begins its stamps again.
func (c *central) takeAfter(earlier *signedSettings, signed trust.Signed) {
	t := c.tablet
	c.taking.Lock()
	defer c.taking.Unlock()
	settings, err := fleetapi.VerifySettings(t.cfg.Bundle, signed)
	switch {
	case err != nil:
		return
	case c.held.Load() == earlier && settings.Stamp != earlier.Stamp:
		c.overruled = earlier.Stamp
	case settings.Stamp == c.overruled || !settings.Stamp.Succeeds(c.stampToBeat()):
		return
	}
	c.enforce(&signedSettings{settings, signed})
	c.checkedIn.Store(nil)
	slog.Info("the central settings have changed", "settings", settings.Values)
	c.areLost.Store(false)
	c.saver.Changed()
}

// takeCurrent takes the settings in an answer of the origin's to this tablet. They are nil if none were ever made.
// If the answer has the tablet's nonce, whenAsked is what it held when it drew that.
func (c *central) takeCurrent(signed *trust.Signed, whenAsked *signedSettings) {
	if signed != nil && !bytes.Equal(signed.Signature, c.held.Load().signed.Signature) {
		c.takeAfter(whenAsked, *signed)
	}
	if c.areLost.Swap(false) {
		c.saver.Changed()
	}
}

func (c *central) save() error {
	spool, signed := &c.tablet.spool, c.held.Load().signed
	if signed.Signature == nil {
		spool.discard(settingsFile)
		spool.discard(settingsTwin)
		return nil
	}
	err := spool.keep(settingsFile, signed)
	if err != nil {
		return err
	}
	return spool.keep(settingsTwin, signed)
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
	t.tasks.Go(func() { c.saver.Run(t.life) })
	for pause.For(t.life, greetEvery) {
		greeted := c.greeted.Swap(false)
		t.mu.Lock()
		if !greeted && t.radio != nil {
			t.radio.hello(nil, nil)
		}
		t.mu.Unlock()
		if t.origin != nil && c.isDue(cellularCheckIn) && time.Since(called) >= cellularPause {
			called = time.Now()
			_ = c.checkInOverCellular(t.life) // It stays due.
		}
	}
}

// originUnderOwnCap gives a new client over cellular, which the central cap does not stop. Keys is as in originapi.Options.
func (t *Tablet) originUnderOwnCap(keys *trust.Bundle) *originapi.Client {
	options := originapi.Options{Dial: t.allowance.underOwnCap(t.cfg.Cellular.Dial), WrapTransport: t.cfg.Cellular.Wrap, Cellular: true, Keys: keys}
	options.OnForbidden = t.forbiddenByOrigin
	return originapi.New(t.cfg.Origins, t.cfg.Bundle, options)
}

// checkInOverCellular is not held to the central cap, so that a wrong one can be put right.
func (c *central) checkInOverCellular(ctx context.Context) error {
	origin := c.tablet.originUnderOwnCap(c.tablet.cfg.Bundle)
	defer origin.Close()
	ctx, cancel := context.WithTimeout(ctx, seconds(cellularReport))
	defer cancel()
	var signed trust.Signed
	checkIn := c.checkIn()
	err := origin.Call(ctx, wire.CBOR, http.MethodPost, fleetapi.PathCheckIn, checkIn, &signed)
	mayPass := wire.Status(err) == http.StatusTooManyRequests || wire.Status(err) == http.StatusUnauthorized && !c.tablet.cfg.Bundle.Anonymous()
	if err == nil || wire.Status(err)/100 == 4 && !mayPass { // Asking again soon would only cost data.
		c.delivered(checkIn)
	}
	if err == nil {
		c.takeCurrent(&signed, nil)
	}
	return err
}

// recoverIfLost comes before a chunk is fetched over cellular, since lost settings may have had a cap.
func (c *central) recoverIfLost(ctx context.Context) error {
	if !c.areLost.Load() {
		return nil
	}
	err := c.checkInOverCellular(ctx)
	if err != nil {
		return fmt.Errorf("%w: %v", errSettingsLost, err) //nolint:errorlint // Its status says nothing of the chunk.
	}
	return nil
}
