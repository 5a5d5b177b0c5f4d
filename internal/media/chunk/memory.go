package chunk

const (
	// PieceBytes is the unit in which an access point holds a chunk in memory.
	PieceBytes = 64 << 10
	// PassingBytes of pulled chunks can be held in memory: one chunk that is being sent, and the next.
	// Twice as much would spare the disk only a few more of its writes.
	PassingBytes = 6 << 20
)

// MemoryFor gives what a chunk of a size takes of that, in whole pieces.
func MemoryFor(size int64) int64 { return (size + PieceBytes - 1) / PieceBytes * PieceBytes }
