package fleetapi

import (
	"context"
	"net/url"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/device"
)

const (
	// PathDevices answers GET with Devices.
	PathDevices = "/v1/devices"
	// PathSettings answers GET with []Setting, and takes a POST of those to change.
	PathSettings = "/v1/settings"
	// PathCheckIn takes a device.CheckIn from a tablet that meets no access point, and answers with the
	// tablets' signed settings. Both are CBOR.
	PathCheckIn = "/v1/check-in"
)

// The states of a Device.
const (
	// DeviceNew has never been heard from.
	DeviceNew   = "new"
	DeviceHeard = "heard"
	// DeviceQuiet has been silent for longer than its kind should be.
	DeviceQuiet = "quiet"
)

// Device is an access point, or the tablets that have one credential and one vehicle's name.
type Device struct {
	Kind    trust.Role `json:"kind"`
	Name    string     `json:"name"`
	Vehicle string     `json:"vehicle,omitempty"`
	// District is an access point's, and Group a tablet's.
	District    string    `json:"district,omitempty"`
	Group       string    `json:"group,omitempty"`
	State       string    `json:"state"`
	Version     string    `json:"version,omitempty"`
	LastContact time.Time `json:"last_contact,omitzero"`
	// Behind says that it did not have the present settings then.
	Behind bool `json:"settings_behind,omitempty"`
}

// DeviceCounts sums up one kind of device.
type DeviceCounts struct {
	New   int `json:"new"`
	Heard int `json:"heard"`
	Quiet int `json:"quiet"`
	// Behind and Versions count only those that are heard.
	Behind   int            `json:"settings_behind"`
	Versions map[string]int `json:"versions"`
}

// Devices has counts of the whole fleet, and the devices that were asked for.
type Devices struct {
	APs     DeviceCounts `json:"access_points"`
	Tablets DeviceCounts `json:"tablets"`
	// Matches counts those that List would have without a limit.
	Matches int      `json:"matches"`
	List    []Device `json:"devices"`
}

// Setting is one value, for all devices or for some.
type Setting struct {
	Name string `json:"name" wire:"required"`
	// Value is empty in a request to remove the setting.
	Value string `json:"value" wire:"required"`
	// District is that of some access points. With a setting of tablets, it names their group.
	District string `json:"district,omitempty"`
}

// Told is the settings as an access point gets them.
type Told struct {
	Own device.Settings `cbor:"1,keyasint"`
	// Tablets is for it to pass on.
	Tablets trust.Signed `cbor:"2,keyasint"`
}

// SignSettings makes tablets' settings fit to pass through any access point.
func SignSettings(authority *trust.Authority, settings device.Settings) trust.Signed {
	encoded, _ := wire.CBOR.Marshal(settings) // The type always encodes.
	return authority.Sign(trust.DomainSettings, encoded)
}

// VerifySettings undoes SignSettings.
func VerifySettings(bundle *trust.Bundle, signed trust.Signed) (settings device.Settings, err error) {
	encoded, err := bundle.Verify(trust.DomainSettings, signed)
	if err != nil {
		return settings, err
	}
	err = wire.CBOR.Unmarshal(encoded, &settings)
	return settings, err
}

// Devices lists the access points and tablets that a query asks for.
func (c *Client) Devices(ctx context.Context, query url.Values) (devices Devices, err error) {
	err = c.get(ctx, PathDevices+"?"+query.Encode(), &devices)
	return devices, err
}

// Settings lists those that are set.
func (c *Client) Settings(ctx context.Context) (settings []Setting, err error) {
	err = c.get(ctx, PathSettings, &settings)
	return settings, err
}

// ChangeSettings makes all the changes or none.
func (c *Client) ChangeSettings(ctx context.Context, changes ...Setting) error {
	return c.post(ctx, PathSettings, changes, nil)
}
