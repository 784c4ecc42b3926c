package follow

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pglogrepl"

	"zoneproof/internal/pgsql"
)

// ownName is that of the schema on each side, of the publication and of the triggers.
const ownName = "zoneproof_follow"

const (
	// sourceSettings have the source notice a lost command by TCP alone, since a batch may take any time.
	sourceSettings = `SET synchronous_commit = on; SET default_transaction_read_only = off; SET jit = off;
		SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
		SELECT set_config(name, '0', false) FROM pg_settings
		WHERE name IN ('wal_sender_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout', 'transaction_timeout')`

	// slotName differs between a server's databases.
	slotName = `(SELECT 'zoneproof_follow_' || oid FROM pg_database WHERE datname = current_database())`

	// commandLock is the advisory lock of the one command that is at work.
	commandLock = "2054188645, 1718578284"
	awaitedSQL  = `SELECT EXISTS (SELECT FROM pg_locks JOIN pg_database d ON d.oid = database
		WHERE locktype = 'advisory' AND (classid, objid) = (` + commandLock + `) AND NOT granted AND datname = current_database())`

	// freeSlotSQL ends the walsender of an earlier attempt.
	freeSlotSQL  = `SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = ` + slotName
	dropSlotSQL  = `SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ` + slotName
	unpublishSQL = freeSlotSQL + "; " + dropSlotSQL + "; DROP PUBLICATION IF EXISTS zoneproof_follow"
	dropOwnSQL   = "DROP SCHEMA IF EXISTS zoneproof_follow CASCADE"

	noPrivilege      = "42501"
	lockNotAvailable = "55P03"
	startOver        = "run this with --abandon, empty the cluster, and start over"
)

// source is a session of the single PostgreSQL.
type source struct{ session }

func connectSource(ctx context.Context, url string) (source, error) {
	return dialSource(ctx, url, map[string]string{"application_name": ownName})
}

// connectWalsender gives a session that also takes the commands of replication.
func connectWalsender(ctx context.Context, url string) (source, error) {
	return dialSource(ctx, url, map[string]string{"application_name": ownName, "replication": "database"})
}

func dialSource(ctx context.Context, url string, parameters map[string]string) (source, error) {
	s, err := connect(ctx, url, sourceSettings, parameters)
	if err != nil {
		err = fmt.Errorf("connect to the source: %w", err)
	}
	return source{s}, err
}

// lock waits for longer than the source takes to notice that a command is lost.
func (s source) lock(ctx context.Context) error {
	err := s.exec(ctx, "SET LOCAL lock_timeout = '40s'; SELECT pg_advisory_lock("+commandLock+")")
	if pgsql.State(err) == lockNotAvailable {
		return errors.New("another command is at work on this source, and does not give way: let it end, or stop it")
	}
	return err
}

// whose gives the id of the move that the source belongs to, if any.
func (s source) whose(ctx context.Context) (id string, shut bool, err error) {
	err = s.QueryRow(ctx, `SELECT coalesce(obj_description(to_regnamespace('zoneproof_follow'), 'pg_namespace'), ''), `+isShut).Scan(&id, &shut)
	return id, shut, err
}

// publish may be repeated until rows are copied. The slot comes last, since it can't decode what precedes the publication.
func (s source) publish(ctx context.Context, id string, tables []*table) error {
	var names []string
	for _, t := range tables {
		for _, l := range t.Leaves {
			names = append(names, "ONLY "+l.Name)
		}
	}
	create := "CREATE PUBLICATION zoneproof_follow"
	if len(names) > 0 {
		create += " FOR TABLE " + strings.Join(names, ", ")
	}
	// Without this, release 18 would refuse the application's updates of a table with such a column and a full identity.
	options, err := s.text(ctx, "SELECT ' WITH (publish_generated_columns = stored)' WHERE current_setting('server_version_num')::int >= 180000")
	if err == nil {
		err = s.exec(ctx, unpublishSQL+"; CREATE SCHEMA IF NOT EXISTS zoneproof_follow; COMMENT ON SCHEMA zoneproof_follow IS "+pgsql.Literal(id)+"; "+create+options)
	}
	if err == nil {
		err = s.exec(ctx, "SELECT pg_create_logical_replication_slot("+slotName+"::name, 'pgoutput')")
	}
	return err
}

func (s source) unpublish(ctx context.Context) error { return s.exec(ctx, unpublishSQL) }

// mark returns a place in the WAL that follows every commit so far, and that the stream will pass.
func (s source) mark(ctx context.Context) (pglogrepl.LSN, error) {
	text, err := s.text(ctx, "SELECT pg_logical_emit_message(true, 'zoneproof_follow', '')")
	if err != nil {
		return 0, err
	}
	return pglogrepl.ParseLSN(text)
}
