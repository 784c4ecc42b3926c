package scenario

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

func TestLoneDDLOutlastsAFailover(t *testing.T) {
	s := newStage(t, dev.Options{Shards: 2, FrontDoor: true})
	conn, err := pgconn.Connect(t.Context(), s.FrontDoorURL())
	require.NoError(t, err)
	defer func() { _ = conn.Close(t.Context()) }()
	c, columns := &client{t, conn}, 2
	// Shard 0 has run the DDL when it loses its primary, and shard 1 has yet to.
	throughFailover := func(run func(sql string) error) error {
		s.WaitWhole()
		lost, waiting := s.PrimaryAfter(0, 0), s.PrimaryAfter(1, 0)
		holder, ended := s.beneath(waiting), make(chan error, 1)
		holder.must("BEGIN; LOCK TABLE t IN ACCESS SHARE MODE")
		go func() { ended <- run(fmt.Sprintf("ALTER TABLE t ADD COLUMN c%d int DEFAULT 7", columns)) }()
		s.awaitBeneath(waiting, "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'relation'", "t")
		s.Kill(lost.Name)
		s.PrimaryAfter(0, lost.Epoch)
		holder.must("ROLLBACK")
		defer s.Start(lost.Name)
		return <-ended
	}
	requireColumns := func() {
		for shard := range 2 {
			s.awaitBeneath(s.PrimaryAfter(shard, 0), "SELECT count(*) FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 AND NOT attisdropped", fmt.Sprint(columns))
		}
	}

	require.NoError(t, throughFailover(func(sql string) error {
		results, err := conn.Exec(t.Context(), sql).ReadAll()
		if err == nil && (len(results) != 1 || results[0].CommandTag.String() != "ALTER TABLE") {
			err = fmt.Errorf("the answers are %v", results)
		}
		return err
	}))
	columns++
	requireColumns()

	c.must("SET statement_timeout = '5min'")
	require.NoError(t, throughFailover(func(sql string) error { return conn.ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err }))
	columns++
	requireColumns()

	err = throughFailover(func(sql string) error { return c.do("UPDATE t SET n = 1 WHERE false; " + sql).err })
	require.Equal(t, "40001", answer{err: err}.code(), "it is not all of its transaction: %v", err)
	requireColumns()
	s.requireRows()
}
