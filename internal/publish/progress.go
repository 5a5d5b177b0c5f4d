package publish

// Step is one of the stages that a title goes through.
type Step string

// The steps, in order. Only a video file is cut.
const (
	Cutting Step = "cutting"
	Reading Step = "reading"
	Sending Step = "sending"
)

// Progress is told when a step begins, with the bytes that it has to get through (Cutting counts
// seconds of video, out of -1). It returns the function to tell of each advance, from any goroutine.
// A nil Progress is told nothing.
type Progress func(title string, step Step, total int64) (advance func(int64))

func (p Progress) begin(title string, step Step, total int64) func(int64) {
	if p == nil {
		return func(int64) {}
	}
	return p(title, step, total)
}
