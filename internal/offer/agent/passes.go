package agent

import (
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
)

type heardTerms struct {
	originapi.PassTerms
	at time.Time
}

// PassTerms gives the origin's last, with its time carried on by the monotonic clock. It is false until some have come.
func (a *Agent) PassTerms() (originapi.PassTerms, bool) {
	heard := a.terms.Load()
	if heard == nil {
		return originapi.PassTerms{}, false
	}
	terms := heard.PassTerms
	terms.Now += int64(time.Since(heard.at) / time.Second)
	return terms, true
}
