package importer_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFailedAttemptIsNoContactWhateverItsTimes(t *testing.T) {
	for _, log := range []string{
		"mac,ap,start,end,status\nAA:01,A,500,520,Disconnected\nAA:01,A,600,630,Disconnected: link failure\nAA:01,B,640,650,Authentication failed\n",
		"mac,ap,start,end,status\nAA:01,A,500,520,ok\nAA:01,A,600,630,ok\nAA:01,B,640,650,Connection closed: authentication failed\n",
		"mac,ap,time,event,status\nAA:01,A,500,assoc,ok\nAA:01,A,520,disassoc,ok\nAA:01,A,600,assoc,ok\nAA:01,A,605,unprotected deauth frame rejected,ok\nAA:01,A,630,disassoc,ok\nAA:01,B,640,assoc,denied\n",
		"mac,ap,start,duration,status\nAA:01,A,500,20,Failover\nAA:01,A,600,30,No failure\nAA:01,B,640,10,rejected\n",
		"mac,ap,time,event,status\nAA:01,A,500,assoc,ok\nAA:01,A,520,disassoc,ok\nAA:01,A,600,assoc,ok\nAA:01,A,630,disassoc,failure\nAA:01,B,640,assoc,denied\n",
		"mac,ap,time,event,status\nAA:01,A,500,assoc,ok\nAA:01,A,520,disassoc,ok\nAA:01,A,600,assoc,ok\nAA:01,A,630,IEEE 802.11: disassociated (802.1X failed),ok\nAA:01,B,640,assoc,denied\n",
		"mac,ap,time,event,status\nAA:01,A,500,assoc,ok\nAA:01,A,520,disassoc,ok\nAA:01,A,600,assoc,ok\nAA:01,A,630,Connection lost: handshake failed,ok\nAA:01,B,640,assoc,denied\n",
	} {
		c := town(t)
		c.Associations, c.Start = []string{write(t, "log.csv", log)}, "00:10"
		city, live, notes := run(t, c)
		require.Equal(t, []string{"A 0-30"}, passes(city, live.Period), log)
		require.Contains(t, notes, "1 rows dropped: they are failed attempts")
	}
}

func TestParkedVehiclesAreNoTraffic(t *testing.T) {
	const hour = 3600
	var trace strings.Builder
	trace.WriteString("vehicle,at_s,lon,lat\n")
	for at := 0; at < 8*hour; at += 20 {
		east := 0.0001 * float64(at%3) // A receiver that stands still wanders.
		if at >= 6*hour && at < 7*hour {
			east = 0.01 - math.Abs(float64(at%400-200))/20_000
		}
		fmt.Fprintf(&trace, "bus,%d,%.5f,0\n", at, 30+east)
	}
	c := town(t)
	c.GPS = []string{write(t, "gps.csv", trace.String())}
	city, live, notes := run(t, c)
	require.Contains(t, passes(city, live.Period)[0], "B ")
	require.Contains(t, notes, "fixes dropped: the vehicle is parked")
}
