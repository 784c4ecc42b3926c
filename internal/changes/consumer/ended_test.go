package consumer

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
)

func TestAConsumerOutlastsTheEndOfItsSession(t *testing.T) {
	for why, code := range map[string]string{"idle_session_timeout": "57P05", "a door that stops": "08007"} {
		assert.False(t, final(&pgconn.PgError{Severity: "FATAL", Code: code}), why)
	}
	assert.True(t, final(&pgconn.PgError{Severity: "FATAL", Code: "57P01"}), "an operator's pg_terminate_backend")
}
