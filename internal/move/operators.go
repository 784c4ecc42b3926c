package move

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// SQL can't name the schema of the operator in USING, CASE, NULLIF or IS DISTINCT FROM. Under a dump's empty
// search_path those would fail, or compare a citext as text. So such a statement alone gets a longer path.

// Path has the schemas in which extensions have an operator =. A user's own doesn't count, since it could capture others' comparisons.
type Path struct {
	// schemas is empty if there are none, or the session has a path of its own.
	schemas string
	// overloads are the names of their functions and operators.
	overloads []string
}

const pathSQL = `
	WITH schemas (id) AS (
		SELECT DISTINCT oprnamespace FROM pg_catalog.pg_operator o JOIN pg_catalog.pg_depend ON (classid, objid, deptype) = (o.tableoid, o.oid, 'e')
		WHERE oprname = '=' AND pg_catalog.current_schemas(false) = '{}')
	SELECT (SELECT 'pg_catalog, ' || pg_catalog.string_agg(DISTINCT id::pg_catalog.regnamespace::text, ', ') FROM schemas), pg_catalog.string_agg(name, ' ')
	FROM (SELECT proname FROM pg_catalog.pg_proc JOIN schemas ON id = pronamespace
		UNION SELECT oprname FROM pg_catalog.pg_operator JOIN schemas ON id = oprnamespace) AS overloads (name)`

var emptyPath = Path{schemas: "''"}

// ReadPath gives the one that a session needs.
func ReadPath(ctx context.Context, conn *pgconn.PgConn) (Path, error) {
	rows, err := (&client{conn: conn}).rows(ctx, pathSQL)
	if err != nil {
		return Path{}, err
	}
	return Path{rows[0][0], strings.Fields(rows[0][1])}, nil
}

// Local is the statement that sets it, if it has a schema, for the rest of a transaction.
func (p Path) Local() string {
	if p.schemas == "" {
		return ""
	}
	return "SET LOCAL search_path = " + p.schemas + ";"
}

// Pin takes a statement for the empty path, and names the schema of each built-in function or operator that this one overloads.
func (p Path) Pin(sql string) string {
	var st statement
	if p.schemas == "" || !st.parse(sql) || st.tree == nil {
		return sql
	}
	var edits []edit
	pin := func(name []*pg.Node, at tokens, before, after string) {
		if len(name) == 1 && slices.Contains(p.overloads, name[0].GetString_().GetSval()) && len(at) > 0 &&
			strings.Trim(at[0].text, `"`) == name[0].GetString_().GetSval() {
			edits = append(edits, at[:1].replace(before+at[0].text+after))
		}
	}
	_ = protorange.Range(st.tree.ProtoReflect(), func(path protopath.Values) error { // which gives no error
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			switch node := message.Interface().(type) {
			case *pg.FuncCall:
				pin(node.GetFuncname(), st.tokens.at(node.GetLocation()), "pg_catalog.", "")
			case *pg.A_Expr:
				if at := st.tokens.at(node.GetLocation()); st.tokens.isOnlyOperator(len(st.tokens) - len(at)) {
					pin(node.GetName(), at, " OPERATOR(pg_catalog.", ")")
				}
			}
		}
		return nil
	})
	return splice(sql, edits...)
}

// isOnlyOperator reports whether no other shares a token's brackets, as in all that pg_dump writes. OPERATOR() would change its precedence.
func (ts tokens) isOnlyOperator(place int) bool {
	for _, step := range []int{-1, 1} {
		for i := place + step; i >= 0 && max(i, place) < len(ts) && ts[i].depth >= ts[place].depth; i += step {
			if ts[i].depth == ts[place].depth && strings.ContainsAny(ts[i].text[:1], "+-*/<>=~!@#%^&|`?") {
				return false
			}
		}
	}
	return true
}

func (st *statement) hidesOperator() bool {
	joins := len(st.tokens.from("JOIN")) > 0
	for i := range st.tokens {
		ts := st.tokens[i:]
		if joins && (ts.begin("USING", "(") || ts.begin("NATURAL")) || ts.begin("CASE") && !ts.begin("CASE", "WHEN") ||
			ts.begin("NULLIF", "(") || ts.begin("DISTINCT", "FROM") {
			return true
		}
	}
	return false
}
