package move

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// Whoever loads a dump takes the place of the database's owner, and need not be a
// superuser. On one PostgreSQL it owns everything until the rows are in, and then hands it over.

// usersRoles leaves out the owner, and those that every cluster has.
const usersRoles = `
	WITH owner AS (SELECT datdba AS oid FROM pg_database WHERE datname = current_database()),
	roles AS (
		SELECT * FROM pg_roles WHERE oid >= 16384 AND NOT rolsuper AND oid NOT IN (TABLE owner)
			AND rolname NOT IN ('zoneproof_operator', 'zoneproof_consumer'))`

const rolesSQL = usersRoles + `
	SELECT concat_ws(' ', 'CREATE ROLE', quote_ident(rolname), CASE WHEN rolcanlogin THEN 'LOGIN' END,
			CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
			'CONNECTION LIMIT ' || nullif(rolconnlimit, -1), 'VALID UNTIL ' || quote_literal(nullif(rolvaliduntil, 'infinity')),
			'PASSWORD ' || quote_literal(zoneproof.verifier(oid)))
		|| coalesce(format('; COMMENT ON ROLE %I IS ', rolname) || quote_literal(shobj_description(oid, 'pg_authid')), '')
	FROM roles ORDER BY rolname`

// ownersRole can't be granted, and owns the schema public.
const ownersRole = "pg_database_owner"

// schemasSQL lists them with public, and without.
const schemasSQL = `SELECT string_agg(quote_ident(nspname), ', ' ORDER BY nspname),
	string_agg(quote_ident(nspname), ', ' ORDER BY nspname) FILTER (WHERE nspname <> 'public') FROM pg_namespace
	WHERE NOT starts_with(nspname, 'pg_') AND nspname NOT IN ('information_schema', 'zoneproof', 'zoneproof_load')`

// createRoles leaves a role that is there already as it is.
func (w *dumper) createRoles(ctx context.Context) error {
	if w.NoRoles {
		return nil
	}
	roles, err := w.rows(ctx, rolesSQL)
	if err != nil {
		return fmt.Errorf("read the roles, which --no-roles leaves out: %w", err)
	}
	for _, role := range roles {
		w.write(UnlessThere(role[0]))
	}
	if len(roles) > 0 && !w.early.holds {
		w.write(forClusters(ownersMark))
	}
	return nil
}

const guardsBeginning, guardsEnd = "BEGIN ", "; EXCEPTION WHEN duplicate_object THEN NULL; END"

// UnlessThere takes SQL that makes a role, and gives a statement that does nothing if the role exists.
func UnlessThere(create string) string {
	return "DO " + pgsql.Literal(guardsBeginning+create+guardsEnd) + ";"
}

// unguarded undoes UnlessThere, since a cluster takes a role's limits only outside a block. It gives nothing if the role exists, and any other statement as it is.
func (c *client) unguarded(ctx context.Context, st *statement, sql string) (string, error) {
	args := st.tree.GetDoStmt().GetArgs()
	if len(args) != 1 || len(st.others) > 0 {
		return sql, nil
	}
	body, begins := strings.CutPrefix(args[0].GetDefElem().GetArg().GetString_().GetSval(), guardsBeginning)
	body, ends := strings.CutSuffix(body, guardsEnd)
	var inner statement
	if !begins || !ends || !inner.parse(body+";") || inner.tree.GetCreateRoleStmt() == nil {
		return sql, nil
	}
	there, err := c.rows(ctx, "SELECT FROM pg_catalog.pg_roles WHERE rolname = "+pgsql.Literal(inner.tree.GetCreateRoleStmt().GetRole()))
	return terse.Choose(len(there) == 0, body, ""), err
}

// withheldSQL lists the routines that lend their owner's rights, and that not everybody may call. An aggregate lends the right to call its steps.
const withheldSQL = `SELECT nspname, proname FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
	WHERE p.oid >= 16384 AND (prosecdef OR prokind = 'a') AND NOT has_function_privilege('public', p.oid, 'EXECUTE')`

func (w *dumper) listWithheld(ctx context.Context) error {
	routines, err := w.rows(ctx, withheldSQL)
	for _, row := range routines {
		w.handover.withheld = append(w.handover.withheld, relation{row[0], row[1]})
	}
	return err
}

// withholds is true of a statement that takes one of those from PUBLIC. That can't wait: the dump's roles can log in by then, and a load may stop.
func (h *handover) withholds(st *statement) bool {
	grant := st.tree.GetGrantStmt()
	return grant != nil && !grant.GetIsGrant() && grant.GetGrantees()[0].GetRoleSpec().GetRoletype() == pg.RoleSpecType_ROLESPEC_PUBLIC &&
		slices.Contains(h.withheld, relationNamed(grant.GetObjects()[0].GetObjectWithArgs().GetObjname()))
}

// handover has the statements of pg_dump that wait for the end of the dump.
type handover struct {
	// owner is the database's, and others are the roles that own anything or have passed a privilege on.
	owner  string
	others map[string]bool
	// grantor is the role in whose name pg_dump makes its next grant, if that is not the object's owner.
	grantor string
	// optionGiven says that a grant so far has had WITH GRANT OPTION.
	optionGiven bool

	// grants are those on the objects in schemas, and lastGrants those on schemas and by default.
	objects, grants, schemas, lastGrants []string
	// refreshes fill the materialized views, each of which must have its owner and its rights by then.
	refreshes []refresh
	withheld  []relation
}

type refresh struct {
	sql        string
	isAnothers bool
}

// isBuiltIn is true of what a shard revokes by itself.
func (st *statement) isBuiltIn() bool {
	return st.tree.GetGrantStmt() != nil && st.tokens.from("ON").begin("ON", "", "pg_catalog", ".")
}

// take returns the statement, if it need not wait.
func (h *handover) take(st *statement) (now string) {
	sql, others := h.reassign(st)
	changed := st.tree.GetAlterOwnerStmt()
	switch {
	case st.tree.GetVariableSetStmt().GetName() == "session_authorization":
		h.grantor = ""
		for _, role := range st.tree.GetVariableSetStmt().GetArgs() {
			h.grantor = role.GetAConst().GetSval().GetSval()
		}
		return ""
	case st.isBuiltIn():
		return ""
	case st.tree.GetRefreshMatViewStmt() != nil:
		h.refreshes = append(h.refreshes, refresh{sql, h.ownerIn(st.heading) != ""})
		return ""
	case h.withholds(st):
		return sql
	case st.tree.GetGrantStmt().GetObjtype() == pg.ObjectType_OBJECT_SCHEMA:
		h.lastGrants = append(h.lastGrants, h.inGrantorsName(st, sql))
		return ""
	case st.tree.GetGrantStmt() != nil:
		h.grants = append(h.grants, h.inGrantorsName(st, sql))
		return ""
	case st.tree.GetAlterDefaultPrivilegesStmt() != nil:
		if h.lastGrants = append(h.lastGrants, sql); strings.HasPrefix(sql, "ALTER DEFAULT PRIVILEGES FOR ROLE CURRENT_USER ") {
			return ""
		}
	case changed == nil && !st.altersTable(pg.AlterTableType_AT_ChangeOwner):
		return sql
	case len(others) == 0 || changed.GetObjectType() == pg.ObjectType_OBJECT_EVENT_TRIGGER:
		return ""
	case changed.GetObjectType() == pg.ObjectType_OBJECT_SCHEMA:
		h.schemas = append(h.schemas, sql)
	default:
		h.objects = append(h.objects, sql)
	}
	h.others[others[0]] = true
	return ""
}

// reassign writes CURRENT_USER for the owner, and lists the other roles that a statement names.
func (h *handover) reassign(st *statement) (sql string, others []string) {
	var edits []edit
	for _, role := range nodesOf[*pg.RoleSpec](st.tree) {
		if name := role.GetRolename(); name == h.owner {
			edits = append(edits, st.tokens.at(role.GetLocation())[:1].replace("CURRENT_USER"))
		} else if name != "" {
			others = append(others, name)
		}
	}
	return splice(st.sql, edits...), others
}

// nodesOf lists those of one type in a tree, which may be nil.
func nodesOf[T any](tree *pg.Node) (all []T) {
	_ = protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error { // which gives no error
		if message, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if node, ok := message.Interface().(T); ok {
				all = append(all, node)
			}
		}
		return nil
	})
	return all
}

func borrow(roles []string) string {
	return "GRANT " + listed(roles, pgsql.Identifier) + " TO CURRENT_USER WITH INHERIT true, SET true;"
}

// handOver needs the loader to be a member of each new owner and each grantor, and those
// to be able to use the schemas and create in them. Both hold only meanwhile.
func (w *dumper) handOver(ctx context.Context) error {
	if w.NoRoles {
		w.refresh(nil, nil)
		return nil
	}
	schemas, err := w.rows(ctx, schemasSQL)
	if err != nil {
		return err
	}
	rights, ownersRights, err := w.rights(ctx)
	h := w.handover
	roles := slices.DeleteFunc(slices.Sorted(maps.Keys(h.others)), func(role string) bool { return role == ownersRole })
	others := listed(roles, pgsql.Identifier)
	forOthers := func(sql string) {
		if others != "" {
			w.write(sql)
		}
	}
	forOthers(borrow(roles))
	if schemas[0][0] != "" {
		forOthers("GRANT ALL ON SCHEMA " + schemas[0][0] + " TO " + others + ";")
	}
	given := slices.Concat(h.objects, h.grants)
	if made := schemas[0][1]; made != "" && h.others[ownersRole] {
		given = slices.Concat([]string{"GRANT ALL ON SCHEMA " + made + " TO " + ownersRole + ";"}, given, []string{"REVOKE ALL ON SCHEMA " + made + " FROM " + ownersRole + ";"})
	}
	w.write(given...)
	if schemas[0][0] != "" {
		forOthers("REVOKE ALL ON SCHEMA " + schemas[0][0] + " FROM " + others + ";")
	}
	w.write(slices.Concat(h.schemas, h.lastGrants, rights)...)
	if others == "" {
		w.refresh(nil, ownersRights)
	} else {
		w.refresh([]string{borrow(roles)}, append([]string{"REVOKE " + others + " FROM CURRENT_USER;"}, ownersRights...))
	}
	return err
}

// refresh lets row security hide from each view what it hides from that view's owner. So the loader's own views need it to have just the roles
// that it will keep, and the others' need it to borrow theirs. It has borrowed them at the start, and has given them back at the end.
func (w *dumper) refresh(borrowing, givingBack []string) {
	if len(w.handover.refreshes) > 0 {
		w.write("SET row_security = on;")
	}
	borrowed := true
	for _, view := range w.handover.refreshes {
		if view.isAnothers != borrowed {
			borrowed = view.isAnothers
			w.write(terse.Choose(borrowed, borrowing, givingBack)...)
		}
		w.write(view.sql)
	}
	if borrowed {
		w.write(givingBack...)
	}
}
