package fleetapi

import (
	"context"
	"fmt"
	"net/http"

	"github.com/klauspost/compress/zstd"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/scenario"
)

// MaxCityBytes limits the body of PathCity, and any other packed value, before and after unpacking.
const MaxCityBytes = 2 << 30

const packFormat = 1

// Pack gives the stored form of a large value, such as a city: a format byte, then CBOR under zstd.
func Pack(v any) ([]byte, error) {
	body, err := wire.CBOR.Marshal(v)
	if err != nil {
		return nil, err
	}
	return zstd.EncodeTo([]byte{packFormat}, body), nil
}

func checkPacked(packed []byte) error {
	if len(packed) == 0 || packed[0] != packFormat {
		return fmt.Errorf("it is not in format %d, the only one that this program reads", packFormat)
	}
	return nil
}

// Unpack reads what Pack wrote.
func Unpack(packed []byte, v any) error {
	err := checkPacked(packed)
	if err != nil {
		return err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxCityBytes), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decoder.Close()
	body, err := decoder.DecodeAll(packed[1:], nil)
	if err != nil {
		return err
	}
	return wire.CBOR.Unmarshal(body, v)
}

// Sites describes a city's access points, in order.
func Sites(city *scenario.City) []Site {
	sites := make([]Site, len(city.APs))
	for i, ap := range city.APs {
		sites[i] = Site{
			Name: ap.Name, Lon: ap.Lon, Lat: ap.Lat, District: city.Districts[ap.District],
			StorageGB: ap.StorageGB, BackhaulMbps: ap.BackhaulMbps,
		}
	}
	return sites
}

// ReplaceTraffic is the query parameter of PathCity that puts the city's history in place of
// whatever traffic the origin has.
const ReplaceTraffic = "replace_traffic"

// Loaded says what loading a city did.
type Loaded struct {
	// Added counts the new access points, and Changed the known ones whose site is another now.
	Added   int `json:"added"`
	Changed int `json:"changed"`
	// Retired names the city's access points that are retired, and stay so.
	Retired []string `json:"retired"`
	// KeptSites and KeptForecasts name the access points and titles for which the city has another value than a later command gave them.
	KeptSites     Named `json:"kept_sites,omitzero"`
	KeptForecasts Named `json:"kept_forecasts,omitzero"`
	// KeptTraffic says that the city's history was not taken: the origin has measured traffic
	// itself, or it has an earlier history and the city has none.
	KeptTraffic bool `json:"kept_traffic"`
}

// LoadCity registers a city's access points in order, and gives the origin its roads, physics,
// forecasts and history. The names of vehicles and views are not sent.
func (c *Client) LoadCity(ctx context.Context, city *scenario.City, replaceTraffic bool) (loaded Loaded, err error) {
	packed, err := packCity(city)
	if err != nil {
		return loaded, err
	}
	path := fmt.Sprintf("%s?%s=%t", PathCity, ReplaceTraffic, replaceTraffic)
	err = c.sendAndWait(ctx, http.MethodPut, path, packed, &loaded)
	return loaded, err
}
