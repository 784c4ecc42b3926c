package execute

import (
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/sql/lexer"
)

var errCursorsApart = pgmsg.Unsupported("reading pg_cursors while a cursor is held, or is on another shard, is not supported",
	"One backend would list only its own. Close those cursors first.")

var errChannelsApart = pgmsg.Unsupported("pg_listening_channels is not supported in a session that listens", "The router keeps its channels.")

// checkOwnViews refuses to ask one backend about state of the session's that is kept elsewhere.
func (s *placer) checkOwnViews(sql string, at *txn.Place) error {
	if s.Channels.Listening() && lexer.Mentions(sql, "pg_listening_channels") {
		return errChannelsApart
	}
	for name, p := range s.names.portals.all {
		if name != "" && (!p.onShard() || p.place.Shard != at.Only()) {
			if lexer.Mentions(sql, "pg_cursors") {
				return errCursorsApart
			}
			break
		}
	}
	return nil
}
