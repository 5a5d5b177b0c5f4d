package ap

import (
	"fmt"
	"net/http"
	"net/netip"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/scenario"
)

// shapeLoopback has the kernel hold what a server sends to a rate, behind one long queue, until undo is
// called. It needs a network namespace of the process's own.
func shapeLoopback(t testing.TB, address string, rate float64) (undo func()) {
	shell(t, fmt.Sprintf(`ip link set lo mtu 1500 gso_max_segs 1
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate %.0fbps quantum 1514
tc qdisc add dev lo parent 1:1 bfifo limit 4000000
tc filter add dev lo parent 1: protocol ip u32 match ip sport %d 0xffff flowid 1:1`, rate, netip.MustParseAddrPort(address).Port()))
	return func() { shell(t, "tc qdisc del dev lo root; ip link set lo mtu 65536 gso_max_segs 65535") }
}

func shell(t testing.TB, script string) {
	out, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func TestRadioIsMeasuredUnderKernelShaping(t *testing.T) {
	netnstest.Run(t, func() {
		shell(t, "ip link set lo up")
		const actual, chunkBytes = 2e6, 3e6
		o := newOrigin(t)
		f := o.publish("a", 1, 1, chunkBytes)
		for index, guess := range []float64{actual / 2, actual * 2} {
			s := o.site(index, func(c *Config) { c.Links.RadioRate, c.Links.LinkRate = guess, guess })
			record := o.place(index, 1, o.part(duty.Origin, f))
			undo := shapeLoopback(t, s.config.Address, actual)
			if index == 0 {
				s.visit(1, record).mustGet(f, 0)
			} else {
				_, b := s.plain(s.config.Credential.Bundle, http.MethodGet, fmt.Sprint(apapi.PathChunks, f.id, "/0"), "", nil)
				require.Equal(t, f.chunks[0], b)
			}
			undo()
			_, offer := s.visit(2, record).look(f)
			t.Logf("configured with %.0f, measured %.0f", guess, offer.Load.RadioRate)
			require.InEpsilon(t, actual*scenario.Payload, offer.Load.RadioRate, 0.25)
		}
	})
}
