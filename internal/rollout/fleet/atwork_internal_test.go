package fleet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/wire"
)

type interimAnswers struct {
	http.ResponseWriter
	count atomic.Int64
}

func (w *interimAnswers) WriteHeader(int) { w.count.Add(1) }

func TestALeaderDoesNotSayForEverThatItIsAtWork(t *testing.T) {
	for name, hang := range map[string]func(endTerm func()){
		"its term ends":     func(endTerm func()) { endTerm() },
		"its command hangs": func(func()) { time.Sleep(time.Hour) },
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, endTerm := context.WithCancel(t.Context())
			defer endTerm()
			leader, heard := &term{tenure: &tenure{ctx: ctx}}, &interimAnswers{ResponseWriter: httptest.NewRecorder()}
			wire.WithProgress(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				defer leader.atWork(r.Context())()
				time.Sleep(time.Minute + time.Millisecond)
				require.EqualValues(t, 60, heard.count.Load(), name)
				hang(endTerm)
				before := heard.count.Load()
				time.Sleep(time.Minute)
				require.Equal(t, before, heard.count.Load(), name)
			})).ServeHTTP(heard, wire.AskForProgress(httptest.NewRequest(http.MethodPost, "/", nil), func() {}))
		})
	}
}
