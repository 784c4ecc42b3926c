package own

import (
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/feed"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
)

// ChangesRow describes the answer of zoneproof.changes.
func ChangesRow(moves bool) pgmsg.Message {
	if moves {
		return pgmsg.TextColumns("position", "lines", "tenure")
	}
	return pgmsg.TextColumns("position", "lines")
}

// Consumer is a session's place among the readers of the change stream.
type Consumer struct {
	// feed is nil until the session asks for changes.
	feed *feed.Feed
}

// Close gives it up.
func (c *Consumer) Close() { c.feed.Close() }

// Changes answers zoneproof.changes.
func (s Runner) Changes(c *Consumer, call feed.Call, simple bool) error {
	if err := s.mayConsume(); err != nil {
		return err
	}
	if c.feed == nil {
		c.feed = s.Feeds.Open()
	}
	s.Out.FlushIfDue()
	answer, err := c.feed.Next(s.Interrupt.Ctx, call)
	if err != nil {
		return err
	}
	if simple {
		s.Out.Pass(ChangesRow(call.Moves))
	}
	if answer.Lines == nil {
		answer.Lines = []byte{} // not NULL
	}
	row := pgproto3.DataRow{Values: [][]byte{append([]byte{}, answer.Position...), answer.Lines}}
	if call.Moves {
		row.Values = append(row.Values, strconv.AppendUint(nil, uint64(answer.Tenure), 10))
	}
	s.Out.Send(&row)
	s.Out.Tag("SELECT 1")
	return nil
}

// mayConsume comes before each call, so that a revocation reaches open sessions.
func (s Runner) mayConsume() error {
	role, err := s.Co.Rights(executor.ProofFor(plan.Changes))
	if err != nil || role.Consumer() {
		return err
	}
	return &pgconn.PgError{
		Code:    "42501",
		Message: `permission denied: role "` + role.Name() + `" may not read the change stream`,
		Hint:    "As the database's owner, GRANT zoneproof_consumer to it.",
	}
}
