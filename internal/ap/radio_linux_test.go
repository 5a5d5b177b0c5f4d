package ap

import (
	"fmt"
	"net/http"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/netns/netnstest"
	"velmora.example/roadside.git/internal/scenario"
)

// shapeLoopback has the kernel hold all that is sent to one port's clients to a rate, behind a queue of seconds.
func shapeLoopback(t *testing.T, address string, rate float64) {
	tc := exec.CommandContext(t.Context(), "tc", "-batch", "-")
	tc.Stdin = strings.NewReader(fmt.Sprintf(`class add dev lo parent 1: classid 1:%[1]x htb rate %.0[2]fbps quantum 1514
qdisc add dev lo parent 1:%[1]x bfifo limit 4000000
filter add dev lo parent 1: protocol ip u32 match ip sport %[1]d 0xffff flowid 1:%[1]x
`, netip.MustParseAddrPort(address).Port(), rate))
	out, err := tc.CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func TestRadioIsMeasuredUnderKernelShaping(t *testing.T) {
	netnstest.Run(t, func() {
		const script = "ip link set lo mtu 1500 gso_max_segs 1 up && tc qdisc add dev lo root handle 1: htb"
		out, err := exec.CommandContext(t.Context(), "sh", "-c", script).CombinedOutput()
		require.NoError(t, err, "%s", out)

		const actual, chunkBytes = 2e6, 3e6
		o := newOrigin(t)
		f := o.publish("a", 1, 1, chunkBytes)
		for index, guess := range []float64{actual / 2, actual * 2} {
			s := o.site(index, func(c *Config) { c.Links.RadioRate, c.Links.LinkRate = guess, guess })
			record := o.place(index, 1, o.part(holder.Origin, f))
			shapeLoopback(t, s.config.Address, actual)
			if index == 0 {
				s.visit(1, record).mustGet(f, 0)
			} else {
				_, b := s.plain(s.config.Credential.Bundle, http.MethodGet, fmt.Sprint(apapi.PathChunks, f.id, "/0"), "", nil)
				require.Equal(t, f.chunks[0], b)
			}
			_, offer := s.visit(2, record).look(f)
			t.Logf("configured with %.0f, measured %.0f", guess, offer.Load.RadioRate)
			require.InEpsilon(t, actual*scenario.Payload, offer.Load.RadioRate, 0.25)
		}
	})
}
