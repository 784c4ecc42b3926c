package onsale

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

const (
	// answerLimit is how long a live router may leave a statement unanswered (rule 13).
	answerLimit    = 10 * time.Second
	connectTimeout = 5 * time.Second
	tokenSetting   = "zoneproof.token"
)

var binaryFormat = []int16{pgtype.BinaryFormatCode}

// statement is prepared on first use. Its parameters are bigints and its columns are integers.
type statement struct{ name, sql string }

// conn is one connection. It drives the protocol itself, where pgconn would cost a context watcher
// for each statement and send a cancel request whenever a connection breaks.
type conn struct {
	socket   net.Conn
	frontend *pgproto3.Frontend
	life     context.Context
	unwatch  func() bool
	prepared map[*statement]bool

	parsing []*statement // sent for preparing, and not yet confirmed
	pending int          // ReadyForQuery messages to come
	broken  bool
	inBlock bool // inside a transaction block
	token   string
	router  int // which one an ordinary client's connection reached

	// What the last exchange returned. values is overwritten by the next.
	values     []int64
	rolledBack bool
}

// dial opens a connection that is closed when life ends.
func dial(life context.Context, config *pgconn.Config) (*conn, error) {
	ctx, cancel := context.WithTimeout(life, connectTimeout)
	defer cancel()
	pg, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, refusal(err)
	}
	if err := pg.SyncConn(ctx); err != nil { // or pgconn may still be reading
		return nil, refusal(errors.Join(err, pg.Close(ctx)))
	}
	raw, err := pg.Hijack()
	if err != nil {
		return nil, refusal(errors.Join(err, pg.Close(ctx)))
	}
	c := &conn{socket: raw.Conn, frontend: raw.Frontend, life: life, prepared: map[*statement]bool{}}
	c.unwatch = context.AfterFunc(life, func() { _ = c.socket.Close() })
	return c, nil
}

func (c *conn) close() {
	c.unwatch()
	_ = c.socket.Close()
}

// command runs SQL in the simple protocol, and ignores its rows.
func (c *conn) command(sql string) error {
	c.sendCommand(sql)
	return c.exchange(answerLimit)
}

// query runs a statement and returns its rows' values in one list, valid until the next exchange.
func (c *conn) query(s *statement, args ...int64) ([]int64, error) {
	c.sendQuery(s, args...)
	err := c.exchange(answerLimit)
	return c.values, err
}

func (c *conn) sendCommand(sql string) {
	c.frontend.SendQuery(&pgproto3.Query{String: sql})
	c.pending++
}

func (c *conn) sendQuery(s *statement, args ...int64) {
	c.sendStatement(s, args...)
	c.sendSync()
}

// sendStatement queues a statement with no Sync. An exchange has room for each statement once.
func (c *conn) sendStatement(s *statement, args ...int64) {
	if !c.prepared[s] {
		types := slices.Repeat([]uint32{pgtype.Int8OID}, len(args))
		c.frontend.SendParse(&pgproto3.Parse{Name: s.name, Query: s.sql, ParameterOIDs: types})
		c.parsing = append(c.parsing, s)
	}
	encoded := make([]byte, 0, 8*len(args))
	params := make([][]byte, len(args))
	for i, arg := range args {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(arg))
		params[i] = encoded[8*i:]
	}
	c.frontend.SendBind(&pgproto3.Bind{
		PreparedStatement: s.name, Parameters: params,
		ParameterFormatCodes: binaryFormat, ResultFormatCodes: binaryFormat,
	})
	c.frontend.SendExecute(&pgproto3.Execute{})
}

func (c *conn) sendSync() {
	c.frontend.SendSync(&pgproto3.Sync{})
	c.pending++
}

// exchange sends what is queued, reads every answer and returns the first failure.
func (c *conn) exchange(limit time.Duration) error {
	c.values, c.rolledBack = c.values[:0], false
	err := c.socket.SetDeadline(time.Now().Add(limit))
	if err == nil {
		err = c.frontend.Flush()
	}
	var first error
	for text := false; err == nil && c.pending > 0; {
		var message pgproto3.BackendMessage
		message, err = c.frontend.Receive()
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			first = cmp.Or[error](first, &failure{code: m.Code, message: m.Message})
		case *pgproto3.RowDescription:
			text = true // only commands describe their rows
		case *pgproto3.DataRow:
			if !text {
				first = cmp.Or(first, c.decode(m))
			}
		case *pgproto3.CommandComplete:
			text, c.rolledBack = false, string(m.CommandTag) == "ROLLBACK"
		default:
			c.track(message)
		}
	}
	c.parsing = nil // an error skips the rest
	if c.broken = err != nil; c.broken {
		return cmp.Or(first, c.interruption(err))
	}
	return first
}

// track follows the session's state.
func (c *conn) track(message pgproto3.BackendMessage) {
	switch m := message.(type) {
	case *pgproto3.ParseComplete:
		if len(c.parsing) > 0 {
			c.prepared[c.parsing[0]], c.parsing = true, c.parsing[1:]
		}
	case *pgproto3.ParameterStatus:
		if m.Name == tokenSetting {
			c.token = m.Value
		}
	case *pgproto3.ReadyForQuery:
		c.pending--
		c.inBlock = m.TxStatus != 'I'
	}
}

func (c *conn) decode(row *pgproto3.DataRow) error {
	for _, value := range row.Values {
		switch len(value) {
		case 8:
			c.values = append(c.values, int64(binary.BigEndian.Uint64(value)))
		case 4:
			c.values = append(c.values, int64(int32(binary.BigEndian.Uint32(value))))
		default:
			return &failure{code: codeWrong, message: fmt.Sprintf("%q is not a binary integer", value)}
		}
	}
	return nil
}

// interruption says why an exchange ended without its answers.
func (c *conn) interruption(err error) error {
	switch {
	case c.life.Err() != nil:
		return errAbandoned
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errUnanswered
	default:
		return &failure{code: codeBroken, message: err.Error()}
	}
}
