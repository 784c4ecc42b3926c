package wire

// Silence is a router's report of a zone whose nodes have all gone silent. One with no zone withdraws the last.
type Silence struct{ Zone string }
