package member

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// The report of c202f09c does not say what it has committed.
func TestALeaderIsLinkedToNoNodeThatCouldHideAFork(t *testing.T) {
	t.Parallel()
	m := newMember(Config{Log: slog.New(slog.DiscardHandler)})
	server, err := launch(baseConfig(t.TempDir(), m.Log))
	require.NoError(t, err)
	defer stopEtcd(server)
	<-server.Server.ReadyNotify()
	log, err := logInMemory(server.Server)
	require.NoError(t, err)
	m.live.Store(&running{server: server, log: log})
	isLinked := func(forked admit.Report) bool { return admit.Linked(new(m.self.reportFor(forked)), &forked) }

	beyond := admit.LogEnd{Term: 1, Index: 500}
	require.False(t, isLinked(admit.Report{Running: true, Log: beyond, Committed: beyond}))
	sent, err := wire.CBOR.Marshal(map[string]any{"Running": true, "Log": beyond, "KeepsLinks": true})
	require.NoError(t, err)
	var old admit.Report
	require.NoError(t, wire.CBOR.Unmarshal(sent, &old))
	_, err = m.answer(nil, old)
	require.ErrorContains(t, err, "upgrade it through", "it may acknowledge entries that the leader never had")
}
