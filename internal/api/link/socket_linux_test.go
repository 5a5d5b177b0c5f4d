package link

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheQueueIsKnownOnOldKernels(t *testing.T) {
	const packet, onTheAir, unsent = 1448, 30_000, 20_000
	for kernel, info := range map[string]unix.TCPInfo{
		"4.4":  {Snd_mss: packet},
		"4.14": {Snd_mss: packet, Bytes_acked: 1e6, Notsent_bytes: unsent},
		"4.19": {Snd_mss: packet, Bytes_acked: 1e6, Notsent_bytes: unsent, Bytes_sent: 1e6 + onTheAir},
	} {
		require.Equal(t, onTheAir+unsent-packet, socketFrom(&info, onTheAir+unsent).InFlight, kernel)
	}
}
