package bus

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

// BenchmarkBus has each passenger watch a film of their own, through one tablet program or through one each.
func BenchmarkBus(b *testing.B) {
	program := os.Getenv("ROADSIDE_TABLET")
	if program == "" {
		b.Log("this benchmark is run by bench/seats.sh")
		return
	}
	for _, road := range []struct {
		name           string
		seats          int
		moving, isDark bool
	}{{"parked", 40, false, false}, {"gaps", 24, true, false}, {"gaps", 40, true, false}, {"dark", 12, false, true}} {
		for _, daemons := range []int{1, road.seats} {
			b.Run(fmt.Sprintf("%s/seats=%d/daemons=%d", road.name, road.seats, daemons), func(b *testing.B) {
				s := newStreet(b, road.seats, 1)
				s.radio.lost.Store(road.isDark)
				var tablets []*daemon
				for range daemons {
					tablets = append(tablets, s.startProgram(program))
				}
				var players []*player
				for i := range road.seats {
					players = append(players, s.newPlayer(tablets[i%daemons].address, i))
				}
				r := s.ride(players, road.moving)
				b.ReportMetric(r.stalled.Seconds(), "stalled-s")
				b.ReportMetric(r.slowestStart.Seconds(), "slowest-start-s")
				b.ReportMetric(r.cellular, "cellular-MB")
				for rung, name := range []string{"full", "half", "last-resort"} {
					b.ReportMetric(float64(r.rungs[rung]), name)
				}
				var memory float64
				for _, tablet := range tablets {
					memory += tablet.peakMegabytes(b)
				}
				b.ReportMetric(memory, "memory-MB")
			})
		}
	}
}

type daemon struct {
	*os.Process
	address string
}

func (s *street) startProgram(program string) *daemon {
	dir, free := s.TempDir(), listen(s)
	require.NoError(s, free.Close())
	credential, err := s.Authority.Issue(trust.RoleTablet, "box")
	require.NoError(s, err)
	bundle, address := filepath.Join(dir, trust.TabletFile), free.Addr().String()
	require.NoError(s, credential.Save(bundle))
	command := exec.CommandContext(s.Context(), program,
		"--bundle", bundle, "--gateway", s.radio.address, "--origin", s.modem.address, "--listen", address, "--spool", filepath.Join(dir, "spool"))
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := command.StdoutPipe()
	require.NoError(s, err)
	require.NoError(s, command.Start())
	s.Cleanup(func() { _ = command.Wait() })
	_, err = bufio.NewReader(out).ReadString('\n')
	require.NoError(s, err)
	return &daemon{command.Process, address}
}

func (d *daemon) peakMegabytes(b *testing.B) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", d.Pid))
	require.NoError(b, err)
	kilobytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	require.NoError(b, err)
	return float64(kilobytes) * 1024 / 1e6
}
