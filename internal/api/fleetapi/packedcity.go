package fleetapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/scenario"
)

// A contact travels as five words, where a map with its fields' names would take three times as much.
const contactBytes = 5 * 4

// mostContacts leaves a tenth of MaxCityBytes to the rest of a city.
const mostContacts = MaxCityBytes * 9 / 10 / contactBytes

// sentCity is a city as it travels. Its History hides the city's own.
type sentCity struct {
	scenario.City
	History struct {
		Vehicles []sentVehicle
		Views    []scenario.View
	}
}

func packCity(city *scenario.City) ([]byte, error) {
	sent, contacts := sentCity{City: *city}, 0
	for _, vehicle := range city.History.Vehicles {
		sent.History.Vehicles = append(sent.History.Vehicles, vehicle.Contacts)
		contacts += len(vehicle.Contacts)
	}
	if contacts > mostContacts {
		return nil, fmt.Errorf("the history has %d contacts, and an origin takes %d at most: keep only the peak hours", contacts, mostContacts)
	}
	for _, view := range city.History.Views {
		sent.History.Views = append(sent.History.Views, scenario.View{Title: view.Title, First: view.First, Chunks: view.Chunks})
	}
	return Pack(&sent)
}

// UnpackCity reads the body of PathCity.
func UnpackCity(packed []byte) (*scenario.City, error) {
	var sent sentCity
	err := Unpack(packed, &sent)
	if err != nil {
		return nil, err
	}
	city := &sent.City
	city.History.Views = sent.History.Views
	for _, contacts := range sent.History.Vehicles {
		city.History.Vehicles = append(city.History.Vehicles, scenario.Vehicle{Contacts: contacts})
	}
	return city, nil
}

type sentVehicle []scenario.Contact

// MarshalBinary makes it a byte string in CBOR.
func (v sentVehicle) MarshalBinary() ([]byte, error) {
	words := make([]byte, 0, len(v)*contactBytes)
	for _, c := range v {
		words = binary.LittleEndian.AppendUint32(words, uint32(c.AP))
		for _, number := range [...]float32{c.Enter, c.Leave, c.Fade, c.CellularFade} {
			words = binary.LittleEndian.AppendUint32(words, math.Float32bits(number))
		}
	}
	return words, nil
}

// UnmarshalCBOR takes that byte string, or a scenario.Vehicle's own encoding.
func (v *sentVehicle) UnmarshalCBOR(item []byte) error {
	var words []byte
	if wire.CBOR.Unmarshal(item, &words) != nil {
		var vehicle scenario.Vehicle
		err := wire.CBOR.Unmarshal(item, &vehicle)
		*v = vehicle.Contacts
		return err
	}
	if len(words)%contactBytes != 0 {
		return errors.New("a vehicle's last contact is cut short")
	}
	*v = make(sentVehicle, len(words)/contactBytes)
	for i := range *v {
		word := func(n int) uint32 { return binary.LittleEndian.Uint32(words[i*contactBytes+4*n:]) }
		number := func(n int) float32 { return math.Float32frombits(word(n)) }
		(*v)[i] = scenario.Contact{AP: int32(word(0)), Enter: number(1), Leave: number(2), Fade: number(3), CellularFade: number(4)}
	}
	return nil
}
