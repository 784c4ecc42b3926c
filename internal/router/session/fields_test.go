package session

import (
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/execute"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/txn"
)

// fates says what a move to another router does with each field of a type.
type fates struct {
	// The carried are in a bookmark, a keep or the startup packet.
	carried string
	// The pinning make a move cost the transaction or the session, for as long as they hold anything.
	pinning string
	// The disposable are the router's, or last for one round, or are rebuilt with no change to any answer.
	disposable string
	// The parts have an entry of their own.
	parts string
}

// A door takes a session for movable unless something objects. So whoever adds a field must say what a move does with it.
func TestAMoveAccountsForEveryFieldOfASession(t *testing.T) {
	typeOf := func(name string) reflect.Type {
		field, _ := reflect.TypeFor[execute.Session]().FieldByName(name)
		return field.Type
	}
	snapshots, _ := reflect.TypeFor[txn.Coordinator]().FieldByName("snapshots")
	for of, fate := range map[reflect.Type]fates{
		reflect.TypeFor[session](): {
			carried: "skipping", disposable: "client planner carried timeouts terminated round", parts: "State exec overlaps co settings",
		},
		reflect.TypeFor[txn.State](): {
			carried: "role token unheard Channels", pinning: "Tx Locks",
			disposable: "View Interrupt ends Lookups teller watched activity line told retriesWide carried Hot work", parts: "Config",
		},
		reflect.TypeFor[txn.Coordinator](): {
			carried: "Keeper", disposable: "irrevocable Shared origin heard Guard Translator outdated", parts: "State portals snapshots",
		},
		snapshots.Type: {pinning: "dumped", disposable: "co onTrial observers"},
		reflect.TypeFor[guc.Session](): {
			carried: "token reported startup given provisional adminOnly stored committed customs", pinning: "session current", disposable: "shared backends client",
		},
		reflect.TypeFor[execute.Session](): {
			pinning: "merged constraints", disposable: "consumer runs", parts: "placer",
		},
		typeOf("placer"):   {parts: "preparer"},
		typeOf("preparer"): {disposable: "Server Scratch", parts: "Env names"},
		reflect.TypeFor[executor.Env](): {
			carried: "AdminOnly", disposable: "Shared Since", parts: "State Co Client Nested",
		},
		typeOf("names"): {carried: "statements", pinning: "portals cursors", disposable: "bytes shared serial carried"},
	} {
		var fields []string
		for field := range of.Fields() {
			fields = append(fields, field.Name)
		}
		assert.ElementsMatch(t, strings.Fields(fate.carried+" "+fate.pinning+" "+fate.disposable+" "+fate.parts), fields, "list each field of %v in this test", of)
	}
}
