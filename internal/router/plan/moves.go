package plan

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/plan/naming"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/lexer"
)

// MoveCall has the arguments of an operator's function about moves, by name.
type MoveCall struct {
	Args map[string]string
	// Key has the canonical bytes of the argument of that name.
	Key []byte
}

const moveOptions = " max_hold max_wal check_only end_writers"

// moveFunctions lists the parameters of each, and says how many of those it needs.
var moveFunctions = map[string]struct {
	params string
	needed int
}{
	"isolate":        {"table key target" + moveOptions, 3},
	"split":          {"source target share" + moveOptions, 2},
	"merge":          {"source target" + moveOptions, 2},
	"move_hashes":    {"source target hashes" + moveOptions, 3},
	"moves":          {"source", 0},
	"cancel_move":    {"source", 1},
	"join_shard":     {"shard max_hold check_only accept_refusals", 1},
	"plan_rebalance": {"tolerance", 0},
}

func planMove(n naming.Names, name string, args []*pg.Node) (_ *Plan, err error) {
	params, call := strings.Fields(moveFunctions[name].params), &MoveCall{Args: map[string]string{}}
	for i, arg := range args {
		param := params[min(i, len(params)-1)]
		if named := arg.GetNamedArgExpr(); named != nil {
			param, arg = named.GetName(), named.GetArg()
		}
		value := arg.GetAConst()
		if _, given := call.Args[param]; given || value == nil || value.GetIsnull() || !slices.Contains(params, param) {
			return nil, misusedRouterFunction(name)
		}
		call.Args[param] = ast.TextOf(value)
		if flag := value.GetBoolval(); flag != nil {
			call.Args[param] = strconv.FormatBool(flag.GetBoolval())
		}
	}
	for _, param := range params[:moveFunctions[name].needed] {
		if _, given := call.Args[param]; !given {
			return nil, misusedRouterFunction(name)
		}
	}
	if table, given := call.Args["table"]; given {
		call.Key, err = canonicalKey(n, table, []byte(call.Args["key"]))
	}
	return &Plan{Kind: Move, Tag: "SELECT", Name: name, Move: call}, err
}

// canonicalKey returns the bytes that a key is hashed by.
func canonicalKey(n naming.Names, table string, text []byte) ([]byte, error) {
	parts, _ := lexer.Tokenize(strings.TrimSpace(table)).Dotted()
	relation := n.DottedRelation(parts)
	if relation == nil || relation.Key == "" {
		return nil, &pgconn.PgError{Severity: "ERROR", Code: "42P01", Message: fmt.Sprintf("there is no sharded table %q", table)}
	}
	key, valid := text, true
	switch relation.KeyType {
	case catalog.IntegerKey:
		number, ok := decodeInteger(text, encoding{key: catalog.IntegerKey})
		key, valid = binary.BigEndian.AppendUint64(nil, uint64(number)), ok
	case catalog.UUIDKey:
		id, ok := decodeUUID(text)
		key, valid = id[:], ok
	}
	if !valid {
		return nil, &pgconn.PgError{Severity: "ERROR", Code: "22P02", Message: fmt.Sprintf("%q is no %s, as the keys of %s are", text, relation.KeyType, table)}
	}
	return key, nil
}
