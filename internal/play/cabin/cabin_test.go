package cabin

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// machineOf has pairs of an interface and an address. The first has the default route.
func machineOf(pairs ...string) machine {
	m := machine{addresses: map[string][]netip.Prefix{}}
	var all []netip.Prefix
	for i := 0; i < len(pairs); i += 2 {
		all = append(all, netip.MustParsePrefix(pairs[i+1]))
		m.addresses[pairs[i]] = append(m.addresses[pairs[i]], all[i/2])
	}
	m.sourceFor = func(to netip.Addr) netip.Addr {
		for _, p := range all {
			if p.Contains(to) {
				return p.Addr()
			}
		}
		return all[0].Addr()
	}
	return m
}

func TestOnlyThoseOnBoardAreServed(t *testing.T) {
	const gateway, modem, radio, cabin, lan = "192.168.77.1:7410", "10.64.0.2", "192.168.200.17", "10.42.0.1", "10.1.0.2"
	bus := machineOf("wwan0", modem+"/16", "wlan0", radio+"/16", "cabin0", cabin+"/24", "cabin0", "2001:db8:1::1/64")
	routed, noRadio := machineOf("eth0", lan+"/24"), machineOf("wwan0", modem+"/16")
	routedModem := machineOf("eth0", lan+"/24", "wlan0", radio+"/16")
	unnamed := Uplinks{Gateway: gateway, Origins: []string{"origin1"}}
	named := Uplinks{Gateway: gateway, Origins: unnamed.Origins, WiFi: "wlan0", Cellular: "wwan0"}
	type call struct {
		bound, local, client string
		isServed             bool
	}
	onABus := map[string]call{
		"a phone":                       {"::", cabin, "10.42.0.9", true},
		"a phone with a public address": {"::", "2001:db8:1::1", "2001:db8:1::9", true},
		"the box itself":                {"::", modem, modem, true},
		"the Internet":                  {"::", modem, "198.51.100.7", false},
		"another subscriber":            {"::", modem, "10.64.3.3", false},
		"one behind the carrier":        {"::", modem, "10.99.0.1", false},
		"another vehicle":               {"::", radio, "192.168.200.18", false},
		"that, at the cabin's address":  {cabin, cabin, "192.168.200.18", false},
		"a subscriber, at the same":     {cabin, cabin, "10.64.3.3", false},
	}
	behindRouter := map[string]call{"a phone": {"::", lan, "10.1.0.9", true}, "one on another subnet": {"::", lan, "10.2.0.9", true}, "the Internet": {"::", lan, "198.51.100.7", false}}
	for name, c := range map[string]struct {
		machine
		Uplinks
		calls map[string]call
	}{
		"named interfaces":        {bus, named, onABus},
		"as it is routed":         {bus, unnamed, onABus},
		"no origin":               {bus, Uplinks{Gateway: gateway}, onABus},
		"its radio has gone":      {noRadio, unnamed, map[string]call{"a subscriber": {"::", modem, "10.64.3.3", false}}},
		"its radio has only IPv6": {machineOf("wwan0", modem+"/16", "wlan0", "fe80::2/64"), named, map[string]call{"another vehicle": {"::", "fe80::2", "fe80::3", false}}},
		"a router has both links": {routed, Uplinks{Gateway: gateway, WiFi: "eth0", Cellular: "eth0"}, behindRouter},
		"all on one machine":      {routed, Uplinks{Gateway: "127.0.0.1:7410", Origins: []string{"localhost", lan + ":7400"}}, behindRouter},
		"a router has the modem": {routedModem, unnamed, map[string]call{
			"a phone, or a subscriber":      {"::", lan, "10.1.0.9", false},
			"a phone, at the named address": {lan, lan, "10.1.0.9", true},
			"the Internet, at the same":     {lan, lan, "198.51.100.7", false},
		}},
	} {
		for who, call := range c.calls {
			err := c.check(c.machine, addressOf(call.bound), addressOf(call.local), addressOf(call.client))
			require.Equal(t, call.isServed, err == nil, "%s, %s: %v", name, who, err)
		}
	}
}
