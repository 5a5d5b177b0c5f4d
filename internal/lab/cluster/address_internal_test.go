package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachNodeIsDealtToOneMachine(t *testing.T) {
	hosts := []string{"driver", "a", "b", "c", "c"}
	for apart, want := range map[bool][][]string{
		false: {nil, {"a:1", "a:2"}, {"b:1"}, {"c:1"}, {"c:2"}},
		true:  {nil, {"a:1"}, {"b:1", "b:2"}, {"c:1"}, {"c:2"}},
	} {
		for machine := range hosts {
			c := &Cluster{config: Config{Origins: 1, Machines: Machines{Hosts: hosts, Drivers: 1, OriginsApart: apart, This: machine, FirstPort: 1}}}
			var here []string
			for nth := range 5 {
				n := &Node{role: roleAP, index: nth - 1}
				if nth == 0 {
					n = &Node{role: roleOrigin}
				}
				c.deal(n, nth)
				if n.Local {
					here = append(here, n.Address)
				}
			}
			require.Equal(t, want[machine], here, "machine %d, origins apart: %v", machine, apart)
		}
	}
}
