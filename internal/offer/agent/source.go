package agent

// A source is the way by which some word on who may be let in has come. Nodes can differ, as while they are restarted one
// by one with another option, and a stream does not repeat itself. So no answer to a question takes the place of what an
// open stream has said, however late it comes.
type source int

const (
	// fromStream is the word of the node that looks after the access point.
	fromStream source = iota
	// fromStandIn is an answer that was asked for in want of a stream.
	fromStandIn
	// fromAnyNode is one of the answers that all nodes give at the start. It can only add to what is withheld.
	fromAnyNode
)

// forgetStream follows a stream's end, and lets answers stand in for it.
func (a *Agent) forgetStream() {
	a.config.Openness.forgetStream()
	a.config.Passes.forgetStream()
}
