package consumer

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/lab/knownbug"
	"zoneproof/internal/terse"
)

func TestAConsumerOutlastsTheEndOfItsSession(t *testing.T) {
	for why, code := range map[string]string{"idle_session_timeout": "57P05", "a door that stops": "08007"} {
		t.Run(why, func(t *testing.T) {
			ended := &pgconn.PgError{Severity: "FATAL", Code: code, Message: "this counts as lasting"}
			knownbug.Expect(t, "ended-session-ends-the-consumer", terse.Choose[error](final(ended), ended, nil), code)
		})
	}
}
