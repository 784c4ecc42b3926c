package move

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"zoneproof/internal/pgsql"
)

// Whoever loads a dump takes the place of the database's owner, and need not be a
// superuser. It owns everything until the rows are in, and then hands it over.

// usersRoles leaves out the owner, and those that every cluster has.
const usersRoles = `
	WITH owner AS (SELECT datdba AS oid FROM pg_database WHERE datname = current_database()),
	roles AS (
		SELECT * FROM pg_roles WHERE oid >= 16384 AND NOT rolsuper AND oid NOT IN (TABLE owner)
			AND rolname NOT IN ('zoneproof_operator', 'zoneproof_consumer'))`

const rolesSQL = usersRoles + `
	SELECT concat_ws(' ', 'CREATE ROLE', quote_ident(rolname), CASE WHEN rolcanlogin THEN 'LOGIN' END,
			CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
			'PASSWORD ' || quote_literal(zoneproof.verifier(oid)))
		|| coalesce(format('; COMMENT ON ROLE %I IS ', rolname) || quote_literal(shobj_description(oid, 'pg_authid')), '')
	FROM roles ORDER BY rolname`

// rightsSQL gives the grants that pg_dump doesn't, each with whether only a cluster can take it.
// The grants that the owner has from role 10, the superuser, came with creating a role.
const rightsSQL = usersRoles + `
	SELECT format('GRANT %s TO %s WITH ADMIN %s, INHERIT %s, SET %s;', roleid::regrole,
			CASE WHEN member IN (TABLE owner) THEN 'CURRENT_USER' ELSE member::regrole::text END,
			bool_or(admin_option)::text, bool_or(inherit_option)::text, bool_or(set_option)::text),
		roleid NOT IN (SELECT oid FROM roles)
	FROM pg_auth_members WHERE member IN (SELECT oid FROM roles) OR member IN (TABLE owner) AND grantor <> 10
	GROUP BY roleid, member
	UNION ALL
	SELECT format('GRANT %s ON DATABASE %I TO %s%s;', privilege_type, datname, grantee::regrole,
		CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), true
	FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND grantee IN (SELECT oid FROM roles)
	UNION ALL
	SELECT format(CASE WHEN usual THEN 'REVOKE %s ON DATABASE %I FROM PUBLIC;' ELSE 'GRANT %s ON DATABASE %I TO PUBLIC;' END,
		privilege, current_database()), true
	FROM (VALUES ('CONNECT', true), ('TEMPORARY', true), ('CREATE', false)) AS defaults (privilege, usual)
	WHERE has_database_privilege('public', current_database(), privilege) <> usual
	ORDER BY 1`

// passedOnSQL lists the grants of roles, and on the database, that neither its owner nor the superuser made.
const passedOnSQL = usersRoles + `
	SELECT grantor::regrole, roleid::regrole::text, member::regrole FROM pg_auth_members WHERE grantor IN (SELECT oid FROM roles)
	UNION ALL
	SELECT grantor::regrole, privilege_type || ' on the database', grantee::regrole
	FROM pg_database, aclexplode(datacl) WHERE datname = current_database() AND grantor IN (SELECT oid FROM roles)`

// errPassedOn refuses a grant that a load would have to make in another's name. Made by the
// owner instead, it would outlast a REVOKE ... CASCADE from the role that passed it on.
func errPassedOn(grant string) error {
	return fmt.Errorf("a load could not keep the grantor of a privilege that was passed on: %s\n"+
		"Revoke it and grant it as the owner, or leave out all roles and grants with --no-roles", grant)
}

const schemasSQL = `SELECT string_agg(quote_ident(nspname), ', ' ORDER BY nspname) FROM pg_namespace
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
	passedOn, err := w.rows(ctx, passedOnSQL)
	if err != nil {
		return err
	}
	if len(passedOn) > 0 {
		return errPassedOn(fmt.Sprintf("%s granted %s to %s", passedOn[0][0], passedOn[0][1], passedOn[0][2]))
	}
	for _, role := range roles {
		w.write("DO " + pgsql.Literal("BEGIN "+role[0]+"; EXCEPTION WHEN duplicate_object THEN NULL; END") + ";")
	}
	return nil
}

// handover has the statements of pg_dump that wait for the end of the dump.
type handover struct {
	// owner is the database's, and others are the roles that own anything, quoted.
	owner  string
	others map[string]bool
	// grantor is the role in whose name pg_dump makes its next grant, if that is not the object's owner.
	grantor string

	objects, schemas, grants []string
}

// isBuiltIn is true of what a shard revokes by itself, and of its revocation of setval from a sequence's owner.
func (st *statement) isBuiltIn() bool {
	return st.tree.GetGrantStmt() != nil &&
		(st.tokens.from("ON").begin("ON", "", "pg_catalog", ".") || st.tokens.begin("REVOKE", "ALL", "ON", "SEQUENCE"))
}

// take returns the statement, if it need not wait.
func (h *handover) take(st *statement) (now string, _ error) {
	sql, others, err := h.reassign(st)
	changed := st.tree.GetAlterOwnerStmt()
	switch {
	case err != nil:
		return "", err
	case st.tree.GetVariableSetStmt().GetName() == "session_authorization":
		h.grantor = ""
		for _, role := range st.tree.GetVariableSetStmt().GetArgs() {
			h.grantor = role.GetAConst().GetSval().GetSval()
		}
		return "", nil
	case st.isBuiltIn():
		return "", nil
	case h.grantor != "":
		return "", errPassedOn(h.grantor + " ran " + st.sql)
	case st.tree.GetGrantStmt() != nil:
		h.grants = append(h.grants, sql)
		return "", nil
	case st.tree.GetAlterDefaultPrivilegesStmt() != nil:
		if h.grants = append(h.grants, sql); strings.HasPrefix(sql, "ALTER DEFAULT PRIVILEGES FOR ROLE CURRENT_USER ") {
			return "", nil
		}
	case changed == nil && !st.altersTable(pg.AlterTableType_AT_ChangeOwner):
		return sql, nil
	case len(others) == 0 || changed.GetObjectType() == pg.ObjectType_OBJECT_EVENT_TRIGGER:
		return "", nil
	case changed.GetObjectType() == pg.ObjectType_OBJECT_SCHEMA:
		h.schemas = append(h.schemas, sql)
	default:
		h.objects = append(h.objects, sql)
	}
	h.others[pgx.Identifier{others[0]}.Sanitize()] = true
	return "", nil
}

// reassign writes CURRENT_USER for the owner, and lists the other roles that a statement names.
func (h *handover) reassign(st *statement) (sql string, others []string, err error) {
	if st.tree == nil {
		return st.sql, nil, nil
	}
	var edits []edit
	err = protorange.Range(st.tree.ProtoReflect(), func(path protopath.Values) error {
		message, ok := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !ok {
			return nil
		}
		switch role, _ := message.Interface().(*pg.RoleSpec); {
		case role.GetRolename() == h.owner:
			edits = append(edits, st.tokens.at(role.GetLocation())[:1].replace("CURRENT_USER"))
		case role.GetRolename() != "":
			others = append(others, role.GetRolename())
		}
		return nil
	})
	return splice(st.sql, edits...), others, err
}

// handOver needs the loader to be a member of each new owner, and that one to be
// able to create in the schema. Both hold only meanwhile.
func (w *dumper) handOver(ctx context.Context) error {
	if w.NoRoles {
		return nil
	}
	schemas, err := w.rows(ctx, schemasSQL)
	if err != nil {
		return err
	}
	h := w.handover
	statements, others := h.grants, strings.Join(slices.Sorted(maps.Keys(h.others)), ", ")
	if others != "" {
		statements = slices.Concat(
			[]string{
				"GRANT " + others + " TO CURRENT_USER WITH INHERIT true, SET true;",
				"GRANT CREATE ON SCHEMA " + schemas[0][0] + " TO " + others + ";",
			},
			h.objects, []string{"REVOKE CREATE ON SCHEMA " + schemas[0][0] + " FROM " + others + ";"},
			h.schemas, h.grants, []string{"REVOKE " + others + " FROM CURRENT_USER;"})
	}
	for _, sql := range statements {
		w.write(sql)
	}
	rights, err := w.rows(ctx, rightsSQL)
	for _, right := range rights {
		if right[1] == "t" {
			w.write(forClusters(right[0]))
		} else {
			w.write(right[0])
		}
	}
	return err
}
