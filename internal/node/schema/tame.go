package schema

import "zoneproof/internal/wire"

// SealTame is Seal for a transaction that can have opened no cursor and left
// nothing in its session. It resets nothing, and needs no Reset after it.
func (k Key) SealTame(version uint64, tag wire.Tag, output []byte) Call {
	call := k.Seal(version, tag, output)
	call.SQL = "SELECT CASE WHEN zoneproof.check_request($1) THEN zoneproof.tag($2, $3) ELSE false END"
	return call
}
