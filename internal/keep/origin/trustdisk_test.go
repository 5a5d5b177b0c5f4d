package origin_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestTrustDiskIsSpentOnlyByServiceAndRenewedByANewWord(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		objects := publish(c, "film", 1)
		c.AwaitHealed()
		c.Stop(0, 1, 2)
		start := func(word string, nodes ...int) {
			for _, node := range nodes {
				c.Configs[node].TrustDisk, c.Configs[node].TrustWord = true, word
			}
			c.Start(nodes...)
		}
		for node := range 2 { // Alone, neither has a majority.
			start("", node)
			awaitProblem(c, node, "waiting for")
			c.Stop(node)
		}
		for _, word := range []string{"", "monday", "tuesday"} {
			start(word, 0, 1)
			c.AwaitReady(0, 1)
			requirePlays(t, c, "film", objects, 0)
			c.Stop(0, 1)
		}
		for _, spent := range []string{"", "monday", "tuesday"} {
			start(spent, 0, 1)
			awaitProblem(c, 0, "--trust-disk is ignored")
			c.Stop(0, 1)
		}
	})
}

// No clock moves. Node 1 was cut off, so only node 2 could know what node 0 has forgotten.
func TestAMachineOfANewGenerationDoesNotVoteWithAPeerThatWasCutOff(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, generation := origintest.New(t, 3), filepath.Join(t.TempDir(), "generation")
		_, err := member.WithGeneration(member.MachineClocks(), generation)
		require.ErrorIs(t, err, os.ErrNotExist)
		require.NoError(t, os.WriteFile(generation, []byte("first"), 0o600))
		c.Configs[0].Clocks, err = member.WithGeneration(member.MachineClocks(), generation)
		require.NoError(t, err)
		c.StartAll()
		c.Isolate(1)
		objects := publish(c, "film", 1)
		c.Stop(2)
		awaitProblem(c, 1, "no answer from [origin1 origin3]")
		require.NoError(t, os.WriteFile(generation, []byte("second"), 0o600))
		c.Reconnect()
		awaitProblem(c, 0, "waiting for [origin3], to check")
		c.StartAll()
		requirePlays(t, c, "film", objects, 0)
	})
}
