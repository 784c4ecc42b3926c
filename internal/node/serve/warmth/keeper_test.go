package warmth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/node/serve/backend"
)

func TestABackendThatOpensJustAfterAFailoverStillPlansTheWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, read, write := NewKeeper(nil), Statement{SQL: "SELECT"}, Statement{SQL: "INSERT"}
		k.Learn(Repertoire{Statements: []Statement{write, read}})
		require.False(t, k.Learn(Repertoire{Statements: []Statement{read}}), "a new primary has only read so far")
		require.ElementsMatch(t, []Statement{read, write}, k.newTo(new(backend.Conn)))

		time.Sleep(statementMemory + time.Second)
		k.Learn(Repertoire{Statements: []Statement{read}})
		require.Equal(t, []Statement{read}, k.newTo(new(backend.Conn)))
		opened := &backend.Conn{Rehearsed: k.latest}
		require.True(t, k.Learn(Repertoire{Statements: []Statement{read, write}}))
		require.Equal(t, []Statement{write}, k.newTo(opened))
	})
}
