package fleet_test

import (
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// prometheus is the address of a real one that runs the shipped files.
type prometheus string

// startPrometheus changes only the targets' addresses, and how often it looks.
func startPrometheus(t *testing.T, r *rig, rules []byte) prometheus {
	shipped, err := os.ReadFile("../../../deploy/prometheus.yml")
	require.NoError(t, err)
	targets := strings.NewReplacer("origin1:7400", r.Addresses[0], "origin2:7400", r.Addresses[1], "origin3:7400", r.Addresses[2])
	config := strings.ReplaceAll(targets.Replace(string(shipped)), "interval: 15s", "interval: 1s")
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), []byte(config), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "alerts.yml"), rules, 0o600))
	require.NoError(t, r.Credential(trust.RoleMonitor, "prometheus").Save(filepath.Join(dir, "prometheus.pem")))

	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := free.Addr().String()
	require.NoError(t, free.Close())
	server := exec.CommandContext(t.Context(), "prometheus", "--log.level=warn", "--web.listen-address="+address,
		"--config.file="+filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path="+filepath.Join(dir, "data"))
	server.Stderr = t.Output()
	require.NoError(t, server.Start(), "this test needs Prometheus")
	t.Cleanup(func() { _ = server.Wait() }) // The test's context has killed it.
	return prometheus(address)
}

// series gives the labels and values that a query finds.
func (p prometheus) series(query string) ([]any, error) {
	response, err := http.Get("http://" + string(p) + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Data struct{ Result []any }
	}
	err = json.NewDecoder(response.Body).Decode(&answer)
	return answer.Data.Result, err
}

func (p prometheus) await(t *testing.T, query string, want int) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		got, err := p.series(query)
		require.NoError(t, err)
		require.Len(t, got, want)
	}, time.Minute, 100*time.Millisecond, query)
}

// keepWriting takes 3 MB of the nodes' disk in each second until the test ends, as a publisher would.
func keepWriting(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "upload"))
	require.NoError(t, err)
	var writing sync.WaitGroup
	t.Cleanup(writing.Wait)
	writing.Go(func() {
		defer file.Close()
		for pause.For(t.Context(), 100*time.Millisecond) {
			_, err := file.Write(make([]byte, 300_000))
			assert.NoError(t, err)
		}
	})
}

// An alert counts here from when it is pending. TestAlertRules shows when it then fires.
func TestTheShippedFilesRaiseAnAlertForADeadNodeInARealPrometheus(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile(alertRules)
	require.NoError(t, err)
	r := newOrigin(t, 3, fleet.Config{})
	keepWriting(t)
	require.NoError(t, r.Operator.NoteBackup(t.Context(), "keeper:/backup", time.Now()))
	p := startPrometheus(t, r, rules)
	p.await(t, "up == 1", 3)
	selectors := regexp.MustCompile(`\w+\{[^}]*\}|roadside_(fleet|origin)_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, selectors)
	for _, selector := range selectors {
		p.await(t, "count("+selector+")", 1)
	}
	p.await(t, "count_over_time(up[1m]) >= 5", 3) // Rules that go by a trend need a few readings.
	p.await(t, "ALERTS", 0)

	r.Stop(2)
	p.await(t, `ALERTS{alertname="RoadsideOriginNodeDown",instance="`+r.Addresses[2]+`"}`, 1)
	p.await(t, "ALERTS", 1)
	r.Stop(0, 1)
	p.await(t, `ALERTS{alertname="RoadsideOriginNodeDown"}`, 3)
	p.await(t, `ALERTS{alertname="RoadsideNoLeader"}`, 1)
}
