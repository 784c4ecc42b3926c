package compare

import (
	"context"
	"net"
	"slices"
	"time"

	"zoneproof/internal/link"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// Purpose is that of a connection which carries questions and answers in turn.
const Purpose link.Purpose = "zoneproof-comparison/1"

const (
	kindQuestion, kindAnswer link.Kind = 1, 2
	// patience allows for a large checkpoint.
	patience = 30 * time.Minute
)

// Question is what one seat asks of another, or of itself.
type Question struct {
	// Epoch is the one in which the seat must be on duty.
	Epoch wal.Epoch
	// Flush asks for a checkpoint that reaches this far.
	Flush *wal.LSN
	Read  *relfile.Span
	// Scrub asks the seat to scrub those pages too, and not to answer if they are stale.
	Scrub bool
	// Find asks whether a file is among the seat's contents.
	Find string
	// Alert says that the seat seems to differ, and should begin a round of its own.
	Alert bool
}

// Answer has the field that was asked for. A seat that can't answer hangs up.
type Answer struct {
	Flushed wal.LSN
	Digests []relfile.Digest
	// Found and Oldest answer Find. The latter is that of the contents.
	Found  bool
	Oldest relfile.XID
}

// Answer does the part that concerns PostgreSQL.
func (q Question) Answer(ctx context.Context, own *postgres.Instance) (answer Answer, err error) {
	switch {
	case q.Flush != nil:
		answer.Flushed, err = own.Flush(ctx, *q.Flush)
	case q.Read != nil:
		answer.Digests, err = own.Data.Pages().Digests(*q.Read)
	case q.Find != "":
		var contents postgres.Contents
		contents, err = own.Contents(ctx)
		answer.Found, answer.Oldest = slices.Contains(contents.Files, q.Find), contents.Oldest
	}
	return answer, err
}

// Ask puts the question to a peer, on a link that has no other under way.
func (q Question) Ask(conn *link.Conn) (answer Answer, _ error) {
	defer time.AfterFunc(patience, func() { conn.Fail(link.ErrSilent) }).Stop()
	conn.Send(kindQuestion, &q)
	frame, err := conn.Receive()
	if err == nil {
		err = frame.Decode(&answer)
	}
	return answer, err
}

// Serve answers a peer's questions until one fails. Neither end pings, so it may block between them.
func Serve(ctx context.Context, raw net.Conn, answer func(context.Context, Question) (Answer, error)) error {
	conn := link.New(raw)
	defer func() { _ = conn.Close() }()
	for {
		var question Question
		frame, err := conn.Receive()
		if err == nil {
			err = frame.Decode(&question)
		}
		if err != nil {
			return err
		}
		answered, err := answer(ctx, question)
		if err != nil {
			return err
		}
		conn.Send(kindAnswer, &answered)
	}
}
