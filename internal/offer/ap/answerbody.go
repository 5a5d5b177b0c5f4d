package ap

import (
	"net/http"
	"sync"
	"time"
)

// heldEvery is how often a write that is held up is looked at. It is half of a fade.
const heldEvery = 40 * time.Millisecond

// An answerBody is given up if the receiver stops taking it.
type answerBody struct {
	w       http.ResponseWriter
	control *http.ResponseController
	limit   time.Duration
	stalled func()
	// held, unless it is nil, is called now and then during a long write.
	held  func()
	check *time.Timer

	mu sync.Mutex
	// began is zero between writes. The handler may then have returned, and w must not be touched.
	began time.Time
}

func newAnswerBody(w http.ResponseWriter, limit time.Duration, stalled func()) *answerBody {
	s := &answerBody{w: w, control: http.NewResponseController(w), limit: limit, stalled: stalled}
	s.check = time.AfterFunc(limit, s.checkWrite)
	s.check.Stop()
	return s
}

func (s *answerBody) write(p []byte) error {
	s.noteWrite(time.Now())
	defer s.noteWrite(time.Time{})
	_, err := s.w.Write(p)
	if err != nil {
		return err
	}
	return s.control.Flush()
}

func (s *answerBody) noteWrite(began time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.began = began
	switch {
	case began.IsZero():
		s.check.Stop()
	case s.held == nil:
		s.check.Reset(s.limit)
	default:
		s.check.Reset(heldEvery)
	}
}

func (s *answerBody) checkWrite() {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.began.IsZero():
	case time.Since(s.began) >= s.limit:
		s.stalled()
		_ = s.control.SetWriteDeadline(time.Now()) // The connection's own limit ends the write otherwise.
	case s.held != nil:
		s.held()
		s.check.Reset(heldEvery)
	}
}
