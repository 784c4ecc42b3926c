package move

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// To define an object or to store a row runs code of its owner's choice, which could undo a SET ROLE. So what a dump gives
// to another role is defined and filled by a deputy: a login that exists for the while, and is a member of that role alone.

const (
	deputyPrefix = "zoneproof_load_"
	// deputysFirstDDL does as little as FirstDDL.
	deputysFirstDDL = "ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM PUBLIC"

	deputyAdvice = "A load works on another role's objects with that role's rights alone, and with none to another's table that has row security. " + acceptAdvice
)

// lentSchemasSQL lists those of some schemas that the loader can let a deputy use.
const lentSchemasSQL = `SELECT pg_catalog.string_agg(pg_catalog.quote_ident(nspname), ', ') FROM pg_catalog.pg_namespace
	WHERE nspname IN (%s) AND pg_catalog.pg_has_role(nspowner, 'USAGE')`

// definersSQL lists the routines of this load that give anybody their owner's rights, since a dump revokes last.
const definersSQL = `SELECT pg_catalog.string_agg((pg_catalog.pg_identify_object(p.tableoid, p.oid, 0)).identity, ', ')
	FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace ledger ON nspname = 'zoneproof_load' AND p.oid > ledger.oid
	WHERE prosecdef AND prorettype <> 'pg_catalog.trigger'::pg_catalog.regtype
		AND pg_catalog.has_function_privilege('public', p.oid, 'EXECUTE') AND pg_catalog.pg_has_role(proowner, 'USAGE')`

type deputy struct {
	*client
	// schemas counts those of the dump that it has been given.
	schemas int
}

// assign chooses the session for a statement.
func (s *steps) assign(ctx context.Context, st *statement) error {
	if s.AcceptCode {
		return nil
	}
	s.owners.note(st)
	s.trust.note(st)
	owners, keyed := s.owners.needs(st), s.keyedToStrangers(st)
	s.shared = s.shared || s.owners.newOwner(st.handover) != ""
	if done, err := s.isDefined(ctx, st); done || err != nil {
		return cmp.Or(err, s.workAs(s.client))
	}
	if err := s.requireTrust(ctx, st, owners, keyed); err != nil {
		return err
	}
	if s.deputies[""] != nil || st.endsLoans() && len(owners) == 0 {
		if err := s.settle(ctx); err != nil {
			return err
		}
	}
	if len(owners)+len(keyed) > 0 || s.shared && strings.HasPrefix(st.sql, "SELECT zoneproof.") {
		if err := s.withholdDefiners(ctx); err != nil {
			return err
		}
	}
	s.withheld = s.withheld && len(st.tokens.from("SECURITY", "DEFINER")) == 0
	switch {
	case len(keyed) > 0:
		return s.lendTables(ctx, st, keyed)
	case len(owners) > 0:
		return s.depute(ctx, st, owners)
	}
	return s.workAs(s.client)
}

// requireTrust judges a statement by the session that assign will give it.
func (s *steps) requireTrust(ctx context.Context, st *statement, owners []string, keyed []relation) error {
	rights, most := owners, writing
	switch {
	case s.count < s.earlier.lastStep && !st.isData():
		return nil
	case s.count+1 < s.earlier.lastStep: // its rows are in, and are only looked for
		most = planning
	case len(keyed) > 0: // PostgreSQL works on each end as its owner, but for routing
		most = routing
		for _, owner := range s.owners.ownersOf(slices.Concat(keyed, st.referred())) {
			rights = append(rights, cmp.Or(owner, s.config.User))
		}
	}
	if len(rights) == 0 {
		rights = []string{s.config.User}
	}
	return s.trust.admit(ctx, st, rights, most)
}

// isDefined is true if the ledger has a definition's step, so that none of it will run. Its objects may be gone by now.
func (s *steps) isDefined(ctx context.Context, st *statement) (done bool, _ error) {
	if !s.shared || s.count >= s.earlier.lastStep || st.isData() {
		return false, nil
	}
	err := s.insist(ctx, func() error {
		found, err := s.rows(ctx, fmt.Sprintf("SELECT 1 FROM zoneproof_load.steps WHERE number = %d", s.count+1))
		done = len(found) > 0
		return err
	})
	return done, err
}

func (s *steps) workAs(c *client) error {
	if c == s.worker {
		return nil
	}
	err := s.finishBatches()
	if s.worker != s.client {
		s.worker.close()
	}
	s.worker, c.settings = c, slices.Clone(s.settings)
	return err
}

func (s *steps) withholdDefiners(ctx context.Context) error {
	if s.withheld {
		return nil
	}
	routines, err := s.value(ctx, definersSQL)
	if s.withheld = true; routines == "" {
		return err
	}
	return s.lend(ctx, "REVOKE ALL ON ROUTINE "+routines+" FROM PUBLIC", "GRANT ALL ON ROUTINE "+routines+" TO PUBLIC")
}

// depute gives a statement to the deputy of some roles, with the rights that they had when they made its object.
func (s *steps) depute(ctx context.Context, st *statement, owners []string) error {
	d, err := s.deputyOf(ctx, owners)
	if err != nil {
		return err
	}
	var grants string
	if fresh := s.owners.schemas[d.schemas:]; len(fresh) > 0 {
		schemas, err := s.value(ctx, fmt.Sprintf(lentSchemasSQL, listed(fresh, pgsql.Literal)))
		if err != nil {
			return err
		}
		if d.schemas += len(fresh); schemas != "" {
			grants = "GRANT ALL ON SCHEMA " + schemas + " TO " + d.config.User + ";"
		}
	}
	strange := slices.DeleteFunc(st.referred(), func(table relation) bool { return slices.Contains(owners, s.owners.relations[table]) })
	if len(strange) > 0 {
		grants += "GRANT REFERENCES ON " + listed(strange, relation.quoted) + " TO " + d.config.User
	}
	if grants != "" {
		if err := s.lend(ctx, grants, ""); err != nil { // they end with the deputy
			return err
		}
	}
	if st.loader = s.config.User; st.handover != nil {
		st.handover.done = true
	}
	return s.workAs(d.client)
}

func (s *steps) deputyOf(ctx context.Context, owners []string) (*deputy, error) {
	roles := listed(owners, pgsql.Identifier)
	if d := s.deputies[roles]; d != nil {
		return d, nil
	}
	database, err := s.value(ctx, "SELECT pg_catalog.current_database()")
	if err != nil {
		return nil, err
	}
	config := s.config.Copy()
	config.User, config.Password = passingRole(), rand.Text()
	sql := fmt.Sprintf(`CREATE ROLE %[1]s LOGIN PASSWORD '%[2]s'; GRANT CONNECT ON DATABASE %[3]s TO %[1]s; GRANT USAGE ON SCHEMA zoneproof_load TO %[1]s;
		GRANT SELECT, INSERT, UPDATE (checksum) ON zoneproof_load.steps TO %[1]s; GRANT %[1]s TO CURRENT_USER WITH INHERIT true, SET true;`,
		config.User, config.Password, pgsql.Identifier(database))
	if roles != "" {
		sql += "GRANT " + roles + " TO " + config.User
	}
	s.deputies[roles] = &deputy{client: &client{config: config, salt: s.salt, isNew: true}}
	if err := s.lend(ctx, sql, dismissal(config.User)); pgsql.State(err) == noPrivilege {
		return nil, fmt.Errorf("make a login with the rights of %s: %w\n%s", roles, err, deputyAdvice)
	} else if err != nil {
		return nil, err
	}
	return s.deputies[roles], nil
}

// keyedToStrangers gives the tables of one owner to which a statement adds a foreign key, if that refers to a third role's.
func (s *steps) keyedToStrangers(st *statement) []relation {
	if st.tree.GetAlterTableStmt() == nil || len(st.others) > 0 {
		return nil
	}
	tables := s.owners.worksOn(st)
	owners := s.owners.ownersOf(tables)
	if len(owners) != 1 || !slices.ContainsFunc(s.owners.ownersOf(st.referred()), func(owner string) bool { return owner != "" && owner != owners[0] }) {
		return nil
	}
	if _, made := s.owners.relations[tables[0]]; !made || tables[0].schema == "" {
		return nil
	}
	return tables
}

// lendTables has such a key added by a deputy of nobody. PostgreSQL validates it by a query
// that runs both tables' code as the session's role, unless that role can't read both.
func (s *steps) lendTables(ctx context.Context, st *statement, tables []relation) error {
	owner, err := s.value(ctx, "SELECT relowner::pg_catalog.regrole::text FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass("+pgsql.Literal(tables[0].quoted())+")")
	if err == nil {
		err = s.depute(ctx, st, nil)
	}
	if err == nil {
		err = s.lendSchemas(ctx, passingRole(), listed(slices.DeleteFunc(s.owners.ownersOf(st.referred()), func(owner string) bool { return owner == "" }), pgsql.Identifier))
	}
	if err != nil {
		return err
	}
	var sql strings.Builder
	for _, table := range tables {
		fmt.Fprintf(&sql, "ALTER TABLE %s OWNER TO %s;", table.quoted(), s.worker.config.User)
	}
	return s.lend(ctx, sql.String(), "REASSIGN OWNED BY "+s.worker.config.User+" TO "+owner)
}

// lendSchemas lets some owners name what is in the dump's schemas, such as a key's operators. It makes a role for that, so that they keep what they had.
func (s *steps) lendSchemas(ctx context.Context, role, owners string) error {
	schemas, err := s.value(ctx, fmt.Sprintf(lentSchemasSQL, listed(s.owners.schemas, pgsql.Literal)))
	if err != nil {
		return err
	}
	sql := fmt.Sprintf("CREATE ROLE %[1]s; GRANT %[1]s TO CURRENT_USER, %[2]s WITH INHERIT true;", role, owners)
	if schemas != "" {
		sql += "GRANT USAGE ON SCHEMA " + schemas + " TO " + role
	}
	return s.lend(ctx, sql, dismissal(role))
}

func passingRole() string { return deputyPrefix + strings.ToLower(rand.Text()) }

func dismissal(role string) string { return "DROP OWNED BY " + role + "; DROP ROLE " + role }

// needsAccess is true of the refusal of a key that spans shards. Code could raise the same, but not without a context.
func needsAccess(err error) bool {
	e, _ := errors.AsType[*pgconn.PgError](err)
	return e != nil && e.Code == notSupported && e.Where == "" && strings.HasPrefix(e.Message, "a foreign key that spans shards cannot be kept by a role")
}

// withAccess is for such a key, whose tables a router reads as their owners.
func (s *steps) withAccess(ctx context.Context, st *statement, add func() error) error {
	s.worker.close()
	err := s.lend(ctx, "GRANT SELECT, UPDATE ON "+listed(st.referred(), relation.quoted)+" TO "+s.worker.config.User, "")
	if err == nil {
		err = add()
	}
	if err != nil {
		return err
	}
	return s.settle(ctx)
}

// forSession gives a definition's text. In a deputy's, CURRENT_USER still names the loader, and the deputy keeps nothing.
func (st *statement) forSession() string {
	if st.loader == "" {
		return st.path.Pin(st.sql)
	}
	var edits []edit
	for _, role := range st.tree.GetCreatePolicyStmt().GetRoles() {
		if spec := role.GetRoleSpec(); spec.GetRolename() == "" && spec.GetRoletype() != pg.RoleSpecType_ROLESPEC_PUBLIC {
			edits = append(edits, st.tokens.at(spec.GetLocation())[:1].replace(pgsql.Identifier(st.loader)))
		}
	}
	sql := st.path.Pin(splice(st.sql, edits...))
	if st.handover != nil {
		sql += "\n" + st.handover.sql
	}
	return sql
}

func listed[T any](items []T, word func(T) string) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = word(item)
	}
	return strings.Join(words, ", ")
}
