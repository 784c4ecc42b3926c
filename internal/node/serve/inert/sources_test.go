package inert_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/serve/inert"
	"zoneproof/internal/postgres"
	"zoneproof/internal/postgres/pgtest"
)

func TestAStatementsSequencesAreListedWholeOrNotAtAll(t *testing.T) {
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)
	pgtest.Query(t, conn, `SET search_path = public; CREATE SCHEMA zoneproof; CREATE SCHEMA other; CREATE SEQUENCE s;
		CREATE FUNCTION zoneproof.draw() RETURNS bigint RETURN nextval('s');
		CREATE TABLE plain (n int DEFAULT 1);
		CREATE TABLE "Big Orders" (a serial, b int GENERATED ALWAYS AS IDENTITY, c text DEFAULT 'no. ' || nextval('s'));
		CREATE TABLE twin (a serial); CREATE TABLE other.twin (a serial);
		CREATE TABLE parent (a serial, b int GENERATED ALWAYS AS IDENTITY) PARTITION BY LIST (a); CREATE TABLE child PARTITION OF parent DEFAULT;
		CREATE TABLE computed (a int DEFAULT nextval('s') + nextval('s'::text));
		CREATE TABLE ours (a int DEFAULT zoneproof.draw());
		SET search_path = pg_catalog`)
	drawing, err := inert.LoadDrawing(t.Context(), conn)
	require.NoError(t, err)
	const unknown = -1
	for table, want := range map[string]int{"plain": 0, `"Big Orders"`: 3, "TWIN": 2, "parent": 2, "child": unknown, "computed": unknown, "ours": unknown} {
		sequences, whole := drawing.Sources([]string{"INSERT INTO " + table + " DEFAULT VALUES RETURNING " + table + ".*"})
		if assert.Equal(t, want != unknown, whole, table); whole {
			assert.Len(t, sequences, want, table)
		}
	}
}

// PostgreSQL cuts a long name short, so a statement need not have its last word as the catalog has it.
func TestANameThatWasCutShortHidesNothing(t *testing.T) {
	conn := pgtest.Start(t, pgtest.Options{}).Conn(t, postgres.Superuser)
	pgtest.Query(t, conn, "CREATE SCHEMA zoneproof; SET search_path = pg_catalog")
	long := strings.Repeat("x", 62)
	for _, name := range []string{"a$" + long, `"-` + long + `y"`} {
		table := "public." + name
		pgtest.Query(t, conn, "CREATE TABLE "+table+" (id serial)")
		judge, err := inert.Load(t.Context(), conn)
		require.NoError(t, err)
		drawing, err := inert.LoadDrawing(t.Context(), conn)
		require.NoError(t, err)
		insert := "INSERT INTO " + table + " DEFAULT VALUES RETURNING id"
		assert.True(t, judge.MayDraw(insert, drawing), name)
		assert.False(t, judge.Tame(insert), "its sequence would not be found: %s", name)
		assert.False(t, judge.Inert("SELECT FROM "+table), name)
		pgtest.Query(t, conn, "DROP TABLE "+table)
	}
}
