package holder

// Uploads gives how many fills an uplink serves at once, if it carries the given part of its configured rate. A
// slow one would otherwise take up all of one peer's fills, and leave that peer's backhaul idle.
func Uploads(part float64) int32 { return int32(min(max(part*MostUploads+0.5, 1), MostUploads)) }
