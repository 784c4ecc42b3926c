package follow

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pglogrepl"
)

// errRewritten is for a table that even an older snapshot may see empty.
var errRewritten = passingError{errors.New("it was truncated or rewritten after the snapshot was taken")}

// snapshot is a session of the source that sees exactly the commits before a place in the WAL.
type snapshot struct {
	source
	at pglogrepl.LSN
}

func (a *attempt) takeSnapshot(ctx context.Context) (snapshot, error) {
	a.say.Println("Taking a snapshot, which waits for the source's open transactions.")
	walsender, err := connectWalsender(ctx, a.Source)
	if err != nil {
		return snapshot{}, err
	}
	at, err := walsender.beginSnapshot(ctx)
	if err != nil {
		walsender.close()
		return snapshot{}, fmt.Errorf("take a snapshot of the source: %w", err)
	}
	return snapshot{walsender, at}, nil
}

func (s source) beginSnapshot(ctx context.Context) (pglogrepl.LSN, error) {
	name, err := s.text(ctx, "SELECT "+slotName+" || '_snapshot'")
	if err == nil {
		err = s.exec(ctx, freeSlotSQL+" || '_snapshot'")
	}
	if err == nil {
		err = s.exec(ctx, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ")
	}
	if err != nil {
		return 0, err
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, s.PgConn(), name, "pgoutput",
		pglogrepl.CreateReplicationSlotOptions{Temporary: true, SnapshotAction: "USE_SNAPSHOT"})
	if err == nil {
		err = s.exec(ctx, "SELECT pg_drop_replication_slot('"+name+"'); SAVEPOINT unlocked")
	}
	if err != nil {
		return 0, err
	}
	return pglogrepl.ParseLSN(slot.ConsistentPoint)
}

// reading locks a table only for that long, since all its users would queue behind a TRUNCATE that waits.
func (s snapshot) reading(ctx context.Context, t *table, read func() error) error {
	ids := make([]string, len(t.Leaves))
	for i, l := range t.Leaves {
		ids[i] = fmt.Sprint(l.ID)
	}
	rewritten, err := s.text(ctx, fmt.Sprintf(`LOCK %s IN ACCESS SHARE MODE;
		SELECT oid FROM pg_class WHERE oid = ANY ('{%s}') AND relfilenode IS DISTINCT FROM pg_relation_filenode(oid)`, t.only(), strings.Join(ids, ",")))
	if rewritten != "" {
		err = errRewritten
	}
	if err == nil {
		err = read()
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", t.Name, err)
	}
	return s.exec(ctx, "ROLLBACK TO unlocked")
}
