package cluster

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario/citygen"
)

const parentVariable = "CLUSTER_TEST_PARENT"

func TestMain(m *testing.M) { os.Exit(Main(m)) }

func startTown(t *testing.T, dir string) *Cluster {
	t.Helper()
	city, _, err := citygen.Generate(citygen.Town())
	require.NoError(t, err)
	city.APs = city.APs[:2]
	c, err := Start(t.Context(), Config{Dir: dir, City: city, Origins: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	require.NoError(t, c.StartAPs())
	return c
}

func (c *Cluster) processIDs() []string {
	var ids []string
	for _, n := range append(c.Origins, c.APs...) {
		ids = append(ids, strconv.Itoa(n.current().cmd.Process.Pid))
	}
	return ids
}

// gone counts a process that nobody has reaped yet as gone.
func gone(ids []string) bool {
	states, _ := exec.Command("ps", "-o", "state=", "-p", strings.Join(ids, ",")).Output() // It fails if there is none.
	return strings.Trim(string(states), "Z+ \n") == ""
}

func TestCloseLeavesNoProcessAndNoDisk(t *testing.T) {
	c := startTown(t, t.TempDir())
	ids := c.processIDs()
	require.False(t, gone(ids))
	c.APs[0].PowerOff()
	require.NoError(t, c.APs[1].Pause(true))
	require.NoError(t, c.Close())
	require.True(t, gone(ids))
	require.NoDirExists(t, c.Origins[0].Dir)
	require.Error(t, c.APs[0].PowerOn())
}

func TestKillingTheParentLeavesNoProcess(t *testing.T) {
	if dir := os.Getenv(parentVariable); dir != "" {
		c := startTown(t, dir)
		require.NoError(t, c.APs[0].Pause(true))
		fmt.Fprintln(os.Stdout, strings.Join(c.processIDs(), " "))
		time.Sleep(time.Hour)
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), parentVariable+"="+t.TempDir())
	out, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	line, err := bufio.NewReader(out).ReadString('\n')
	require.NoError(t, err)
	ids := strings.Fields(line)
	require.Len(t, ids, 3, line)
	require.False(t, gone(ids))

	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	require.Eventually(t, func() bool { return gone(ids) }, time.Minute, 20*time.Millisecond)
}

func TestAUsedFolderIsRefused(t *testing.T) {
	_, err := Start(t.Context(), Config{Dir: ".", Origins: 1})
	require.ErrorContains(t, err, "not empty")
}
