package schema

import (
	"context"
	"fmt"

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
