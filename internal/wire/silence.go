package wire

import "zoneproof/internal/link"

// SilenceVersion is the first that has KindSilence.
const SilenceVersion link.Version = 6

// Silence is a router's report of a zone whose nodes have all gone silent. One with no zone withdraws the last.
type Silence struct{ Zone string }
