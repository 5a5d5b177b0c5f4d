package origin_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// A trio is three nodes whose reports to each other are overheard.
type trio struct {
	*origintest.Cluster
	latest sync.Map // of admit.Report, by the node's name
}

func startTrio(t *testing.T) *trio {
	c := &trio{Cluster: origintest.New(t, 3)}
	for node := range c.Configs {
		wrap := c.Configs[node].WrapHandler
		c.Configs[node].WrapHandler = func(next http.Handler) http.Handler { return wrap(c.overhear(next)) }
	}
	c.StartAll()
	return c
}

func (c *trio) overhear(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/peer/v1/report" {
			body, _ := io.ReadAll(r.Body) // A part of one is no report.
			r.Body = io.NopCloser(bytes.NewReader(body))
			var report admit.Report
			if wire.CBOR.Unmarshal(body, &report) == nil {
				c.latest.Store(report.Name, report)
			}
		}
		next.ServeHTTP(w, r)
	})
}

// awaitNoPair waits until any node may fail, which is so once no two are paired. It does not wait for healing.
func (c *trio) awaitNoPair() {
	c.latest.Clear()
	c.AwaitReady(0, 1, 2)
	for node := range 3 {
		c.Await(func() error {
			heard, _ := c.latest.Load(peer.Name(node + 1))
			report, _ := heard.(admit.Report)
			if report.Links.Partner != "" || len(report.Hears) < 2 {
				return fmt.Errorf("node %d hears %v, and has the partner %q", node, report.Hears, report.Links.Partner)
			}
			return nil
		})
	}
}
