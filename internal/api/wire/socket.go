package wire

// UnsentBytes bounds what the kernel holds for a client beyond the bytes in flight. Its own
// megabytes would hide a slow reader's progress for minutes, and a stalled reader would keep them.
const UnsentBytes = 128 << 10
