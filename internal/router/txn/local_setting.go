package txn

import (
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// SetLocal changes a setting on every part, present or future, and not in the client's session.
// The value must be valid.
func (co *Coordinator) SetLocal(name, value string) error {
	if err := co.flush(wire.Stay); err != nil {
		return err
	}
	return co.Broadcast(localSQL(name, value))
}

func localSQL(name, value string) string {
	return "SET LOCAL " + pgsql.Identifier(name) + " TO " + pgsql.Literal(value)
}
