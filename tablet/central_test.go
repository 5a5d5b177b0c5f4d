package tablet

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/tablet/internal/settings"
)

func settingsBy(authority *trust.Authority, era uint32, at int64, values device.Values) trust.Signed {
	return fleetapi.SignSettings(authority, device.Settings{Stamp: device.Stamp{Era: era, At: at}, Values: values})
}

func TestOnlyTheOriginsLaterSettingsAreTakenAndTheLowerAgeHolds(t *testing.T) {
	w := newWorld(t)
	stranger, err := trust.NewAuthority()
	require.NoError(t, err)
	options := []func(*Config){withSpool(t.TempDir()), withAgeLimit(16)}
	r := w.rider(options...)
	r.catalog.SetTitles([]originapi.Listed{{Name: "thriller", Details: title.Details{Age: new(16)}}})
	age := func(limit string) device.Values { return device.Values{"age-limit": limit} }
	for _, step := range []struct {
		what   string
		signed trust.Signed
		want   int
	}{
		{"above its own", settingsBy(w.authority, 1, 10, age("18")), 16},
		{"below its own", settingsBy(w.authority, 1, 20, age("12")), 12},
		{"an earlier one", settingsBy(w.authority, 1, 10, age("18")), 12},
		{"another's", settingsBy(stranger, 1, 30, age("0")), 12},
		{"a restored origin's, which has none", settingsBy(w.authority, 2, 0, nil), 16},
		{"one from before the restore", settingsBy(w.authority, 1, 20, age("12")), 16},
		{"the next", settingsBy(w.authority, 2, 15, age("7")), 7},
	} {
		r.central.Take(step.signed)
		require.Equal(t, step.want, *r.ageLimit(), step.what)
		require.Equal(t, step.want == 16, len(r.titles().Titles) == 1, step.what)
	}
	r.halt()
	require.Equal(t, 7, *w.rider(options...).ageLimit(), "after a restart")
}

func TestACentralCapThatStopsAllCellularIsPutRightOverCellular(t *testing.T) {
	w := newWorld(t)
	origin := w.serve(w.credential(trust.RoleOrigin), wire.Endpoint(wire.CBOR, 1000, func(*http.Request, device.CheckIn) (trust.Signed, error) {
		return settingsBy(w.authority, 1, 20, device.Values{"cellular-cap": "1GB"}), nil
	}))
	r := w.rider(func(c *Config) { c.Origins, c.CellularCap = []string{origin}, 1e6 })
	r.meters.Allowance.Spend(2000)
	r.central.Take(settingsBy(w.authority, 1, 10, device.Values{"cellular-cap": "1kB"}))
	require.ErrorIs(t, r.meters.Allowance.Refusal(), ErrCellularCap)
	require.NoError(t, r.central.CheckInOverCellular(t.Context()))
	require.NoError(t, r.meters.Allowance.Refusal())

	r.meters.Allowance.Spend(1e6)
	require.Error(t, r.central.CheckInOverCellular(t.Context()))
	require.True(t, r.central.IsDue(settings.CellularCheckIn), "the tablet's own cap holds for a check-in too")
}

func TestAGroupsValuesReplaceThoseForAllButRaiseNoAgeLimit(t *testing.T) {
	w := newWorld(t)
	signed := fleetapi.SignSettings(w.authority, device.Settings{
		Stamp:  device.Stamp{Era: 1, At: 1},
		Values: device.Values{"age-limit": "12", "cellular-cap": "1GB"},
		Groups: map[string]device.Values{"school": {"age-limit": "6"}, "night": {"age-limit": "18", "cellular-cap": "9GB"}},
	})
	spool := withSpool(t.TempDir()) // Only the first hears the origin. The others are the same tablet, moved to another group.
	for i, want := range []struct {
		group, cap string
		age        int
	}{{"school", "1GB", 6}, {"night", "9GB", 12}, {"other", "1GB", 12}, {"", "1GB", 12}} {
		r := w.rider(spool, func(c *Config) { c.Group = want.group })
		if i == 0 {
			r.central.Take(signed)
		}
		require.Equal(t, want.age, *r.ageLimit(), want.group)
		require.Equal(t, want.cap, r.central.InForce().Values["cellular-cap"], want.group)
		r.halt()
	}
}
