package fleet_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/fleetload"
)

// A node bounds its side of a crowd's handshakes, so that etcd's heartbeats don't queue behind them. Hundreds of
// agents in the same process would put their side in that very queue, for every node of every test.

// crowdVariable has the path of an operator's credential and the nodes' addresses, a line each.
const crowdVariable = "FLEET_TEST_CROWD"

// TestMain lets the test binary be a crowd of agents.
func TestMain(m *testing.M) {
	args := strings.Split(os.Getenv(crowdVariable), "\n")
	if len(args) == 1 {
		os.Exit(m.Run())
	}
	err := beACrowd(args[0], args[1:])
	if !errors.Is(err, io.EOF) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// beACrowd answers each placement on its standard input with a sample, until that ends.
func beACrowd(credentialPath string, addresses []string) error {
	credential, err := trust.LoadCredential(credentialPath)
	if err != nil {
		return err
	}
	ctx, operator := context.Background(), originapi.New(addresses, credential, originapi.Options{Patience: origintest.Patience})
	aps, err := fleetapi.NewClient(operator).APs(ctx)
	if err != nil {
		return err
	}
	agents, err := fleetload.Enrol(ctx, operator, credential.Bundle, aps)
	if err == nil {
		err = agents.LearnTitles(ctx, operator)
	}
	if err != nil {
		return err
	}
	go agents.Run(ctx)
	for questions := json.NewDecoder(os.Stdin); err == nil; {
		var active *fleetapi.Placement
		err = questions.Decode(&active)
		if err == nil {
			err = json.NewEncoder(os.Stdout).Encode(agents.Sample(active))
		}
	}
	return err
}

// runCrowdApart is runCrowd in a process of its own. It gives the crowd's Sample.
func (r *rig) runCrowdApart() (sample func(*fleetapi.Placement) fleetload.Sample) {
	credentialPath := filepath.Join(r.t.TempDir(), "operator.pem")
	require.NoError(r.t, r.Credential(trust.RoleOperator, "crowd").Save(credentialPath))
	self, err := os.Executable()
	require.NoError(r.t, err)
	child := exec.Command(self)
	child.Env = append(os.Environ(), crowdVariable+"="+credentialPath+"\n"+strings.Join(r.Addresses, "\n"))
	child.Stderr = r.t.Output()
	questions, err := child.StdinPipe()
	require.NoError(r.t, err)
	answers, err := child.StdoutPipe()
	require.NoError(r.t, err)
	require.NoError(r.t, child.Start())
	r.t.Cleanup(func() { assert.NoError(r.t, errors.Join(questions.Close(), child.Wait())) })
	samples := json.NewDecoder(answers)
	sample = func(active *fleetapi.Placement) (answer fleetload.Sample) {
		require.NoError(r.t, json.NewEncoder(questions).Encode(active))
		require.NoError(r.t, samples.Decode(&answer))
		return answer
	}
	sample(nil) // The first comes once all have enrolled.
	return sample
}
