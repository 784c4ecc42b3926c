package schema

import (
	"fmt"
	"regexp"
	"strings"

	"zoneproof/internal/pgsql"
)

var altersTable = regexp.MustCompile(`(?m)^ALTER TABLE zoneproof\.(\w+)`)

// takeLocks locks what a migration replaces or alters, and zoneproof.ddl against DDL and other migrations.
//
// Clients' commits lock the same relations in an order of their own, and one may hold the next while it waits for the last.
// So after a timeout it lets go of all, and begins again with the one that it waited for. It fails if even that is not free.
const takeLocks = `DO $$
DECLARE
    commands text[] := ARRAY(
        SELECT format('LOCK %%s IN %%s MODE', oid::regclass, CASE WHEN relname = ANY (altered) THEN 'ACCESS EXCLUSIVE' ELSE 'SHARE ROW EXCLUSIVE' END)
        FROM pg_class, CAST(%s AS name[]) AS altered
        WHERE relnamespace = 'zoneproof'::regnamespace AND relkind = 'r' AND (relhastriggers OR relname = ANY (altered) OR relname = 'ddl')
        ORDER BY relname <> 'ddl') || ARRAY(
        -- This changes nothing. LOCK would also take all that the view reads.
        SELECT format('ALTER VIEW %%s OWNER TO %%s', oid::regclass, relowner::regrole)
        FROM pg_class WHERE relnamespace = 'zoneproof'::regnamespace AND relkind = 'v');
    command text;
BEGIN
    FOR tries_left IN REVERSE 7..0 LOOP
        BEGIN
            FOREACH command IN ARRAY commands LOOP
                EXECUTE command;
            END LOOP;
            RETURN;
        EXCEPTION WHEN lock_not_available THEN
            IF command = commands[1] OR tries_left = 0 THEN
                RAISE;
            END IF;
            commands := command || array_remove(commands, command);
        END;
    END LOOP;
END $$`

// locksFor is the statement that comes before a migration's scripts.
func locksFor(scripts string) string {
	var tables []string
	for _, match := range altersTable.FindAllStringSubmatch(scripts, -1) {
		tables = append(tables, match[1])
	}
	return fmt.Sprintf(takeLocks, pgsql.Literal("{"+strings.Join(tables, ",")+"}"))
}
