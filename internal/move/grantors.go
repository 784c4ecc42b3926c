package move

import (
	"context"
	"slices"
	"strings"

	"zoneproof/internal/pgsql"
)

// A privilege that a role has passed on keeps its grantor. Granted by the
// owner instead, it would outlast a REVOKE ... CASCADE from that role.

// asRole is the only form in which a router lets a session take another role.
func asRole(quoted, grant string) string {
	return "DO " + pgsql.Literal("BEGIN SET LOCAL ROLE "+quoted+"; "+grant+" SET LOCAL ROLE NONE; END") + ";"
}

// inGrantorsName takes one of pg_dump's grants on an object.
func (h *handover) inGrantorsName(st *statement, sql string) string {
	grantor := h.grantor
	if grantor == "" && h.optionGiven { // PostgreSQL might choose any role of the loader's that has the option
		grantor = h.ownerIn(st.heading)
	}
	h.optionGiven = h.optionGiven || st.tree.GetGrantStmt().GetGrantOption()
	if grantor == "" || grantor == h.owner {
		return sql
	}
	h.others[grantor] = true
	return asRole(pgsql.Identifier(grantor), sql)
}

// ownerIn returns the role that ends a heading, unless that is the database's owner.
func (h *handover) ownerIn(heading string) (owner string) {
	for role := range h.others {
		if len(role) > len(owner) && strings.HasSuffix(heading, "; Owner: "+strings.NewReplacer("\n", " ", "\r", " ").Replace(role)) {
			owner = role
		}
	}
	return owner
}

// membershipsSQL lists memberships by their grantor, who is null unless it is one of the users' roles.
// The loader has ADMIN from creating a role, and could not be given that by a role that has it from the loader.
// The grants that the owner has from role 10, the superuser, came with creating a role.
const membershipsSQL = usersRoles + `
	SELECT format('GRANT %s TO %s WITH ADMIN %s, INHERIT %s, SET %s%s;', roleid::regrole,
			CASE WHEN member IN (TABLE owner) THEN 'CURRENT_USER' ELSE member::regrole::text END,
			bool_or(admin_option AND (g.oid IS NULL OR member NOT IN (TABLE owner)))::text,
			bool_or(inherit_option)::text, bool_or(set_option)::text, ' GRANTED BY ' || quote_ident(g.rolname)),
		roleid NOT IN (SELECT oid FROM roles), g.rolname, pg_get_userbyid(member), roleid, bool_or(admin_option)
	FROM pg_auth_members LEFT JOIN roles g ON g.oid = grantor
	WHERE member IN (SELECT oid FROM roles) OR member IN (TABLE owner) AND grantor <> 10
	GROUP BY roleid, member, g.rolname ORDER BY 1`

// databaseSQL lists the grants on the database in the order in which they were made, each with such a grantor.
const databaseSQL = usersRoles + `,
	given AS (
		SELECT a.* FROM pg_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) WITH ORDINALITY AS a WHERE datname = current_database())
	SELECT format('REVOKE %s ON DATABASE %I FROM PUBLIC;', usual, current_database()), NULL, 0
	FROM (VALUES ('CONNECT'), ('TEMPORARY')) AS defaults (usual)
	WHERE NOT EXISTS (SELECT FROM given WHERE grantee = 0 AND privilege_type = usual AND grantor IN (TABLE owner))
	UNION ALL
	SELECT format('GRANT %s ON DATABASE %I TO %s%s;', privilege_type, current_database(),
		CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END, CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), g.rolname, ordinality
	FROM given LEFT JOIN roles g ON g.oid = grantor
	WHERE grantee IN (SELECT oid FROM roles) OR grantee = 0 AND (privilege_type = 'CREATE' OR g.oid IS NOT NULL)
	ORDER BY 3, 1`

// membership is a row of membershipsSQL.
type membership struct {
	sql, grantor, member, role string
	admin                      bool
}

// rights gives the grants that pg_dump doesn't. The owner's own memberships must follow the end of those that the load borrows.
func (w *dumper) rights(ctx context.Context) (others, owners []string, _ error) {
	rows, err := w.rows(ctx, membershipsSQL)
	if err != nil {
		return nil, nil, err
	}
	var memberships []membership
	for _, row := range rows {
		m := membership{sql: row[0], grantor: row[2], member: row[3], role: row[4], admin: row[5] == "t"}
		if row[1] == "t" {
			m.sql = forClusters(m.sql)
		}
		if m.grantor != "" {
			w.handover.others[m.grantor] = true
		} else if m.member == w.handover.owner {
			owners = append(owners, m.sql)
			continue
		}
		memberships = append(memberships, m)
	}
	others = adminsFirst(memberships)

	rows, err = w.rows(ctx, databaseSQL)
	for _, row := range rows {
		sql, grantor := row[0], row[1]
		if grantor != "" {
			w.handover.others[grantor] = true
			sql = asRole(pgsql.Identifier(grantor), sql)
		}
		others = append(others, forClusters(sql))
	}
	return others, owners, err
}

// adminsFirst puts each grant after the one that lets its grantor make it.
func adminsFirst(waiting []membership) (statements []string) {
	admins := map[[2]string]bool{}
	for before := 0; len(waiting) != before; {
		before = len(waiting)
		waiting = slices.DeleteFunc(waiting, func(m membership) bool {
			if m.grantor != "" && !admins[[2]string{m.role, m.grantor}] {
				return false
			}
			admins[[2]string{m.role, m.member}] = admins[[2]string{m.role, m.member}] || m.admin
			statements = append(statements, m.sql)
			return true
		})
	}
	for _, m := range waiting { // whose grantor is no longer an admin, which the load will say
		statements = append(statements, m.sql)
	}
	return statements
}
