package wal

// Message is what pg_logical_emit_message wrote.
type Message struct {
	// XID is the transaction, or subtransaction, that wrote it.
	XID     uint32
	Content []byte
	// Committed says that XID's commit is within the WAL that was read.
	Committed bool
}
