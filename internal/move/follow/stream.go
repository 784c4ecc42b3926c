package follow

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/terse"
)

// usableSlotSQL gives no name if the slot has passed a position, since PostgreSQL would silently start later.
const usableSlotSQL = `SELECT slot_name FROM pg_replication_slots WHERE slot_name = ` + slotName + `
	AND wal_status <> 'lost' AND ('%s' = '0/0' OR '%[1]s' BETWEEN confirmed_flush_lsn AND pg_current_wal_lsn())`

// stream is a walsender that sends the slot's changes.
type stream struct {
	source
	// mute says that it confirms nothing, since the source would then count it as a synchronous standby. Its slot moves on only between streams.
	mute bool
}

// standbysSQL says whether the source may count a stream so.
const standbysSQL = `SELECT current_setting('synchronous_standby_names') ~* '[*]|zoneproof_follow'`

func (s source) takesUsForAStandby(ctx context.Context) (bool, error) {
	takes, err := s.text(ctx, standbysSQL)
	return takes == "t", err
}

// requireSameStandbys is a check.
func (a *attempt) requireSameStandbys(ctx context.Context, s source) error {
	takes, err := s.takesUsForAStandby(ctx)
	if takes && !a.mute {
		return passingError{errors.New("the source's synchronous_standby_names has changed")}
	}
	return err
}

func openStream(ctx context.Context, url string, from pglogrepl.LSN, mute bool) (stream, error) {
	walsender, err := connectWalsender(ctx, url)
	if err != nil {
		return stream{}, err
	}
	s := stream{walsender, mute}
	if err = s.start(ctx, from); err != nil {
		s.close()
	}
	return s, err
}

func (s stream) start(ctx context.Context, from pglogrepl.LSN) error {
	if err := s.exec(ctx, freeSlotSQL); err != nil {
		return err
	}
	slot, err := s.text(ctx, fmt.Sprintf(usableSlotSQL, from))
	if err != nil {
		return err
	}
	if slot == "" {
		return errors.New("the source no longer has the changes that the cluster lacks: its slot was dropped or moved, or has passed max_slot_wal_keep_size. " +
			"Please " + startOver)
	}
	if s.mute && from != 0 {
		if err := s.exec(ctx, fmt.Sprintf("SELECT pg_replication_slot_advance('%s', '%s')", slot, from)); err != nil {
			return err
		}
	}
	return pglogrepl.StartReplication(ctx, s.PgConn(), slot, from, pglogrepl.StartReplicationOptions{
		PluginArgs: []string{"proto_version '1'", "publication_names '" + ownName + "'", "messages 'true'"},
	})
}

// receive returns a keepalive, a message of pgoutput, or nil.
func (s stream) receive(deadline time.Time) (any, error) {
	if err := s.PgConn().Conn().SetReadDeadline(deadline); err != nil {
		return nil, err
	}
	message, err := s.PgConn().ReceiveMessage(context.Background())
	if err != nil && !pgconn.Timeout(err) {
		return nil, fmt.Errorf("read the source's changes: %w", err)
	}
	switch m := message.(type) {
	case *pgproto3.CopyData:
		return parse(m.Data)
	case *pgproto3.ErrorResponse:
		return nil, fmt.Errorf("read the source's changes: %w", pgconn.ErrorResponseToPgError(m))
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		return nil, passingError{errors.New("the source is shutting down")}
	}
	return nil, nil
}

func parse(data []byte) (any, error) {
	if len(data) == 0 {
		return nil, errors.New("the source has sent an empty message")
	}
	if data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		return pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return nil, err
	}
	// Without a further byte, the library takes an insert with no columns to be cut short.
	return pglogrepl.Parse(append(slices.Clip(record.WALData), 0))
}

// confirm lets the source drop the commits before a place. A mute stream calls them written, for which a source that shuts down
// waits, but not flushed: PostgreSQL chooses no standby that has flushed nothing. The library can't word that.
func (s stream) confirm(lsn pglogrepl.LSN) error {
	flushed := terse.Choose(s.mute, 0, uint64(lsn))
	status := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, field := range []uint64{uint64(lsn), flushed, flushed, 0} { // written, flushed, applied, and no time
		status = binary.BigEndian.AppendUint64(status, field)
	}
	s.PgConn().Frontend().Send(&pgproto3.CopyData{Data: append(status, 0)}) // which asks for no reply
	return s.PgConn().Frontend().Flush()
}
