package plan

// These are rounded up from the heaps of first plans of ladders. docs/performance/planning.md has the runs.
const (
	// bytesPerAP is an access point's part of the samples of journeys, and its bids.
	bytesPerAP = 160_000
	// bytesPerTrack is a track's part of the table and of its lanes' sums.
	bytesPerTrack = 5000
)

// Memory gives about the most bytes that First or Replan keeps in use, beside the input. Repair takes far less.
func (in *Input) Memory() int64 {
	return bytesPerAP*int64(len(in.APs)) + bytesPerTrack*int64(len(in.Tracks))
}
