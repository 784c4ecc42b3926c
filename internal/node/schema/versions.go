package schema

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// SkipVersions carries out the call of that name, or does nothing if its conditions fail.
func SkipVersions(ctx context.Context, conn *pgconn.PgConn, skip wire.SkipVersions) error {
	const lockNotAvailable = "55P03"
	err := conn.Exec(ctx, scriptSettings+fmt.Sprintf(`; DO $$ BEGIN
		LOCK zoneproof.ddl IN EXCLUSIVE MODE NOWAIT;
		UPDATE zoneproof.ddl SET version = %[2]d WHERE version = %[1]d AND version < %[2]d;
		IF FOUND THEN
			PERFORM zoneproof.define_constant('catalog_version', %[2]d::bigint);
			PERFORM zoneproof.record_ddl();
		END IF;
	END $$`, skip.From, skip.To)).Close()
	if err != nil && pgsql.State(err) != lockNotAvailable {
		return fmt.Errorf("skip the catalog's lost versions: %w", err)
	}
	return nil
}

// firstStride is before any release.
var firstStride = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// RetireVersions records that DDL may have been lost, so that there is none until the version has been
// skipped. Only the clock can name a version above all those lost, since a record of them may be lost too.
func RetireVersions(ctx context.Context, conn *pgconn.PgConn, now time.Time) error {
	err := conn.Exec(ctx, fmt.Sprintf(`SELECT zoneproof.define_constant('least_version', greatest(%[1]d, version / %[2]d + 1) * %[2]d) FROM zoneproof.ddl`,
		now.Unix()-firstStride.Unix(), wire.SkipStride)).Close()
	if err != nil {
		return fmt.Errorf("retire the versions that a vouch may have lost: %w", err)
	}
	return nil
}

// LeastVersion is the lowest version of the catalog that DDL may follow.
func LeastVersion(ctx context.Context, conn *pgconn.PgConn) (uint64, error) {
	row, err := queryRow(ctx, conn, "SELECT count(to_regprocedure('zoneproof.least_version()'))")
	if err == nil && string(row[0]) != "0" {
		row, err = queryRow(ctx, conn, "SELECT zoneproof.least_version()")
	}
	if err != nil {
		return 0, fmt.Errorf("read the least version for DDL: %w", err)
	}
	return strconv.ParseUint(string(row[0]), 10, 64)
}
