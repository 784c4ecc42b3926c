package decode_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres/pgtest"
)

func TestEachChangeOfHowRowsReadAsksForASnapshot(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TYPE pair AS (a text, b text)"), ddl("CREATE TYPE state AS ENUM ('open')"), ddl("CREATE TABLE named ()"),
		ddl("CREATE ROLE clerk"), ddl("CREATE TABLE pairs (v pair)"), ddl("CREATE TABLE empty (v state)"),
		ddl("CREATE TABLE tables (v regclass[])"), ddl("CREATE TABLE roles (v regrole)"),
		"INSERT INTO pairs VALUES ('(x,y)')", "INSERT INTO tables VALUES ('{named}')", "INSERT INTO roles VALUES ('clerk')")
	for _, step := range []struct{ sql, want string }{
		{"ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE b text", "public.pairs"},
		{`DO $$ BEGIN ALTER TYPE pair RENAME ATTRIBUTE a TO c; ALTER TYPE pair RENAME ATTRIBUTE b TO a;
			ALTER TYPE pair RENAME ATTRIBUTE c TO b; END $$`, "public.pairs"},
		{"ALTER TYPE state RENAME VALUE 'open' TO 'new'", "public.empty"}, // its first row may be on its way
		{"ALTER TYPE state ADD VALUE 'sold'", ""},
		{"ALTER TABLE empty DROP v", ""},
		{"CREATE TABLE later ()", ""},
		{"ALTER TABLE later RENAME TO latest", "public.tables"},
		{"DROP TABLE named", "public.tables"},
		{"ALTER ROLE clerk RENAME TO usher", "public.roles"},
	} {
		var stale []string
		for _, line := range s.commit(ddl(step.sql)) {
			if line.Definition.RowsChanged {
				stale = append(stale, line.Table)
			}
		}
		require.Equal(t, step.want, strings.Join(stale, " "), step.sql)
	}
}

// A value's text has the type's shape as of its write, and is read by the shape as of its commit.
func TestDDLOnATypeWaitsForTheWritersOfItsTables(t *testing.T) {
	s := startShard(t)
	s.commit(ddl("CREATE TYPE mood AS ENUM ('calm')"), ddl("CREATE TYPE address AS (note text, zip int, mood mood)"), ddl("CREATE TABLE homes (v address[])"))
	writer := s.Conn(t, owner)
	pgtest.Query(t, writer, `BEGIN; INSERT INTO homes VALUES ('{"(ring twice,75001,calm)"}')`)
	const impatient = "SET LOCAL lock_timeout = '200ms'"
	for _, sql := range []ddl{"ALTER TYPE address DROP ATTRIBUTE note", "ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'"} {
		require.ErrorContains(t, s.try(impatient, sql), "55P03", sql)
	}
	s.commit(ddl("ALTER TYPE mood ADD VALUE 'glad'"), ddl("ALTER TYPE address ADD ATTRIBUTE floor int"))
	pgtest.Query(t, writer, "COMMIT")
	lines := s.commit(ddl("ALTER TYPE address DROP ATTRIBUTE note"))
	require.JSONEq(t, `{"v": [{"note": "ring twice", "zip": 75001, "mood": "calm", "floor": null}]}`, string(lines[0].After))
}

// A writer locks its table, and then the type to assign a field.
func TestDDLOnATypeLocksInTheOrderOfItsWriters(t *testing.T) {
	s := startShard(t)
	s.commit(ddl(`CREATE TYPE "Address" AS (note text, zip int)`), ddl(`CREATE TABLE homes (v "Address")`))
	writer := s.Conn(t, owner)
	pgtest.Query(t, writer, "BEGIN; LOCK homes IN ROW EXCLUSIVE MODE")
	watcher, altered := s.Conn(t, owner), make(chan error, 1)
	go func() { altered <- s.run("BEGIN", ddl(`ALTER TYPE public."Address" DROP ATTRIBUTE note`), "COMMIT") }()
	for len(pgtest.Query(t, watcher, "SELECT 1 FROM pg_locks WHERE relation = 'homes'::regclass AND NOT granted")) == 0 {
		require.Empty(t, altered)
		time.Sleep(10 * time.Millisecond)
	}
	pgtest.Query(t, writer, "UPDATE homes SET v.zip = 1; COMMIT")
	require.NoError(t, <-altered)
}
