package wire

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"sync"
	"time"
)

// Work whose time has no bound tells its client that it is getting on, by interim answers. The client can then
// limit silence, and not the whole time.
const (
	// headerProgress asks for those, since some clients take one for the final answer.
	headerProgress = "Roadside-Progress"
	// progressEvery is well within the least that a client waits.
	progressEvery = 500 * time.Millisecond
)

// AskForProgress gives a request that calls heard at each interim answer.
func AskForProgress(r *http.Request, heard func()) *http.Request {
	r.Header.Set(headerProgress, "1")
	return r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			heard()
			return nil
		},
	}))
}

type progressKey struct{}

// Progress says that a part of the work of the context's request is done. It does nothing outside WithProgress.
func Progress(ctx context.Context) {
	w, asked := ctx.Value(progressKey{}).(*progressWriter)
	if !asked || !w.mu.TryLock() {
		return
	}
	defer w.mu.Unlock()
	if !w.answered && time.Since(w.told) >= progressEvery {
		w.ResponseWriter.WriteHeader(http.StatusProcessing)
		w.told = time.Now()
	}
}

// WithProgress lets a handler call Progress, from any goroutine.
func WithProgress(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(headerProgress) == "" {
			next.ServeHTTP(w, r)
			return
		}
		progress := &progressWriter{ResponseWriter: w, header: http.Header{}, told: time.Now()}
		defer progress.answer()
		next.ServeHTTP(progress, r.WithContext(context.WithValue(r.Context(), progressKey{}, progress)))
	})
}

// progressWriter keeps the final answer's header apart, until no interim one can be sent.
type progressWriter struct {
	http.ResponseWriter
	header http.Header

	mu       sync.Mutex
	told     time.Time
	answered bool
}

func (w *progressWriter) answer() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.answered {
		maps.Copy(w.ResponseWriter.Header(), w.header)
	}
	w.answered = true
}

func (w *progressWriter) Header() http.Header { return w.header }

func (w *progressWriter) WriteHeader(status int) {
	w.answer()
	w.ResponseWriter.WriteHeader(status)
}

func (w *progressWriter) Write(b []byte) (int, error) {
	w.answer()
	return w.ResponseWriter.Write(b)
}

// Unwrap serves http.ResponseController.
func (w *progressWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
