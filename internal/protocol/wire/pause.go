package wire

import "time"

// MaxPause is the longest gap between two events of a stream that the guarantees allow.
const MaxPause = 3 * time.Second
