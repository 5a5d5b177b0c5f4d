package ap

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	settingsFile = "settings"
	// raisedWithout is how long a backhaul's rate stays above the access point's own with no word from the origin. Too high a
	// rate may be what keeps that word away. It outlasts an election.
	raisedWithout = time.Minute
)

// settings puts in force what operators have set centrally, and passes on the tablets' part.
type settings struct {
	*env
	upstream    *upstream
	guard       *wire.Guard
	setBackhaul func(rate float64)
	// told is the origin's last word, and inForce its stamp once that is so.
	told     atomic.Pointer[toldSettings]
	inForce  atomic.Pointer[device.Stamp]
	applyDue signal
	saver    *durable.Saver

	// Only apply uses these.
	ownLevel slog.Level
	rate     float64
	inTouch  time.Time
}

type toldSettings struct {
	fleetapi.Told
	// tablets is zero if their settings don't verify.
	tablets device.Stamp
}

// recall puts the saved settings in force, before the loops run.
func (s *settings) recall() {
	s.applyDue, s.rate = newSignal(), s.cfg.Links.BackhaulRate
	s.saver = durable.NewSaver(s.save, func(err error) { s.log.Warn("the central settings can't be saved yet", "error", err) })
	if s.cfg.LogLevel != nil {
		s.ownLevel = s.cfg.LogLevel.Level()
	}
	var told fleetapi.Told
	encoded, err := diskcall.ReadOptional(s.path())
	if err == nil {
		err = wire.CBOR.Unmarshal(encoded, &told)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.log.Warn("the central settings are lost until the origin is reached", "error", err)
		told = fleetapi.Told{}
	}
	s.hold(&told)
	s.apply(false)
}

func (s *settings) path() string { return filepath.Join(s.cfg.Dir, settingsFile) }

func (s *settings) hold(told *fleetapi.Told) (held, before *toldSettings) {
	tablets, _ := fleetapi.VerifySettings(s.cfg.Credential.Bundle, told.Tablets)
	held = &toldSettings{Told: *told, tablets: tablets.Stamp}
	return held, s.told.Swap(held)
}

// Take implements agent.Settings.
func (s *settings) Take(told *fleetapi.Told) {
	held, before := s.hold(told)
	s.applyDue.raise()
	if held.wereEverSet() || before.wereEverSet() {
		s.saver.Changed()
	}
}

func (t *toldSettings) wereEverSet() bool { return t.Own.Stamp.At != 0 || t.tablets.At != 0 }

// InForce implements agent.Settings.
func (s *settings) InForce() device.Stamp { return *s.inForce.Load() }

// follow keeps the origin's word in force until ctx ends.
func (s *settings) follow(ctx context.Context) {
	if s.cfg.LogLevel != nil {
		defer s.cfg.LogLevel.Set(s.ownLevel)
	}
	for s.applyDue.waitAtMost(ctx, raisedWithout/6) {
		a := s.upstream.agent.Load()
		s.apply(a != nil && a.Connected())
	}
}

func (s *settings) apply(connected bool) {
	if connected {
		s.inTouch = time.Now()
	}
	own := s.told.Load().Own
	if s.cfg.LogLevel != nil {
		level, isSet := device.LogLevel.In(own.Values)
		if !isSet {
			level = s.ownLevel
		}
		s.cfg.LogLevel.Set(level)
	}
	rate := s.cfg.Links.BackhaulRate
	mbps, isSet := device.BackhaulMbps.In(own.Values)
	if isSet {
		rate = scenario.BytesPerSecond(mbps)
	}
	if time.Since(s.inTouch) > raisedWithout {
		rate = min(rate, s.cfg.Links.BackhaulRate)
	}
	if rate != s.rate {
		s.log.Info("the backhaul has a new rate", "mbps", rate/scenario.BytesPerSecond(1))
		s.rate = rate
		s.setBackhaul(rate)
	}
	s.inForce.Store(&own.Stamp)
}

func (s *settings) save() error {
	encoded, err := wire.CBOR.Marshal(s.told.Load().Told)
	if err != nil {
		return err
	}
	return durable.WriteFile(s.path(), encoded, 0o600)
}

// greet passes on a tablet's check-in, and gives it the tablets' settings if it lacks them.
func (s *settings) greet(r *http.Request, h *apapi.Hello, w *apapi.Welcome) {
	told := s.told.Load()
	if told.tablets.Succeeds(h.Settings) {
		w.Settings = &told.Tablets
	}
	a := s.upstream.agent.Load()
	if h.CheckIn == nil || a == nil {
		return
	}
	caller, refusal := s.guard.Caller(r, trust.RoleTablet)
	isStranger := refusal != nil // An open catalogue's, who is not listed and need not try again.
	w.CheckedIn = isStranger || a.CheckIn(device.Contact{CheckIn: *h.CheckIn, Name: caller.Name, Serial: caller.Serial})
}
