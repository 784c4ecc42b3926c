package move

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// Deputies can't take every statement. So before each, a load makes sure that whoever owns the code which it may run has the session's rights anyway.

const acceptAdvice = "If you trust every role's code with your own rights, add --accept-code."

// ownersMark says that a dump gives each object to its last owner as it makes it.
const ownersMark = "SET zoneproof_load.names_owners = on;"

const otherRolesSQL = usersRoles + " SELECT FROM roles WHERE rolname <> current_user LIMIT 1"

// lesserSQL takes an owner and some roles. It gives a row if the owner lacks the rights of one of those, and can't get them.
const lesserSQL = `SELECT FROM pg_catalog.pg_roles held WHERE rolname IN (%[2]s) AND NOT EXISTS (
	SELECT FROM pg_catalog.pg_roles o, pg_catalog.pg_database d WHERE o.rolname = %[1]s AND datname = pg_catalog.current_database()
		AND (o.oid = datdba OR o.rolname = '` + ownersRole + `' OR pg_catalog.pg_has_role(o.oid, held.oid, 'USAGE')))`

// object tells a table or a view from a routine or a type of the same name.
type object struct {
	relation
	isTable bool
}

// trust judges a load's statements, in their order.
type trust struct {
	*loader
	ask asker
	// given has the owners that the dump has named so far, and final those that it names later, once it has been read ahead.
	given, final map[object]string
	// makesRoles says that the dump makes roles as zoneproof dump does, which names owners at its end.
	makesRoles bool
	// namesOwners says that it names them at once too, but for what a keeper holds.
	namesOwners bool
	// alone says that the cluster has no other role, and counted that no statement since can have made one.
	alone, counted bool
	// passed is the last table to get rows, if nothing else has come since.
	passed string
}

func newTrust(w *loader, ask asker) *trust {
	return &trust{loader: w, ask: ask, given: map[object]string{}}
}

// handsOver is gives, with the object's kind. It is empty for any other statement.
func (st *statement) handsOver() (object, string) {
	if st == nil {
		return object{}, ""
	}
	name, role := st.gives()
	return object{name, st.tree.GetAlterTableStmt() != nil}, role
}

// note takes each statement, whether or not it will run.
func (t *trust) note(st *statement) {
	for _, handover := range []*statement{st, st.handover} {
		if given, role := handover.handsOver(); given.name != "" {
			t.given[given] = role
		}
	}
	t.makesRoles = t.makesRoles || st.tree.GetDoStmt() != nil && strings.Contains(st.sql, guardsBeginning+"CREATE ROLE ")
	t.namesOwners = t.namesOwners || st.tokens.begin("GRANT", "CREATE", "ON", "SCHEMA") // before 0.3.1, a dump granted nothing until its end
	if st.sql == ownersMark {
		t.final = map[object]string{}
	}
	t.counted = t.counted && (st.isData() || !st.runsCode() && !st.has(func(tree *pg.Node) bool { return tree.GetCreateRoleStmt() != nil || tree.GetDoStmt() != nil }))
	if !st.isData() {
		t.passed = ""
	}
}

// admit takes the roles whose rights the statement's session has, and the most that it will do with a table.
func (t *trust) admit(ctx context.Context, st *statement, rights []string, most use) error {
	filled := st.filledTable()
	if t.AcceptCode || filled != "" && filled == t.passed {
		return nil
	}
	if !t.counted {
		others, err := t.ask(ctx, otherRolesSQL)
		if err != nil {
			return err
		}
		t.alone, t.counted = len(others) == 0, true
	}
	var err error
	st.has(func(tree *pg.Node) bool {
		if !t.alone && tree != nil {
			err = t.admitPart(ctx, &statement{tree: tree}, rights, most)
		}
		return err != nil
	})
	if err == nil && !t.alone && st.definesAndUses() { // the catalogs can't show yet what it defines
		var named []suspect
		if named, err = borrowedCode(ctx, t.ask, nil, most, everyNameIn(st.sql)); err == nil {
			err = t.judge(ctx, st, named, rights)
		}
	}
	if most == writing && len(st.others) == 0 {
		t.passed = filled
	}
	return err
}

// suspect is an object with code that a statement may run. Its owner is the present one.
type suspect struct {
	object
	owner string
	// mayBeKept says that the owner of a table above it may be holding it.
	mayBeKept bool
}

func (t *trust) admitPart(ctx context.Context, st *statement, rights []string, most use) error {
	suspects, err := t.suspects(ctx, st, most, slices.Contains(rights, t.config.User))
	if err != nil {
		return err
	}
	return t.judge(ctx, st, suspects, rights)
}

func (t *trust) judge(ctx context.Context, st *statement, suspects []suspect, rights []string) error {
	for _, s := range suspects {
		owner := cmp.Or(t.given[s.object], s.owner, t.config.User)
		if st.tree.GetRefreshMatViewStmt() != nil { // which PostgreSQL runs as the view's owner
			rights = []string{owner}
		}
		if t.makesRoles && (!t.namesOwners || s.mayBeKept && owner != t.config.User) {
			if err := t.readAhead(ctx); err != nil {
				return err
			}
		}
		owner = cmp.Or(t.final[s.object], owner)
		lent := slices.DeleteFunc(slices.Clone(rights), func(role string) bool { return role == owner })
		if owner == t.config.User || len(lent) == 0 {
			continue
		}
		if lacks, err := t.ask(ctx, fmt.Sprintf(lesserSQL, pgsql.Literal(owner), listed(lent, pgsql.Literal))); err != nil {
			return err
		} else if len(lacks) > 0 {
			return fmt.Errorf("%s.%s belongs to %s, whose code this would run with the rights of %s.\n  %s",
				s.schema, s.name, owner, strings.Join(lent, " and "), acceptAdvice)
		}
	}
	return nil
}

// suspects has what their code calls too, if that would get the loader's rights. A deputy lends only what its role lent on the source.
func (t *trust) suspects(ctx context.Context, st *statement, most use, asLoader bool) (suspects []suspect, _ error) {
	if view := st.tree.GetRefreshMatViewStmt(); view != nil {
		return []suspect{{object: object{relationOf(view.GetRelation()), true}}}, nil
	}
	named, how := reaches(st.tree)
	tables, err := tablesCode(ctx, t.ask, named, min(how, most))
	if err != nil {
		return nil, err
	}
	var withCode []relation
	for _, table := range tables {
		if table.hasCode {
			withCode = append(withCode, table.relation)
			suspects = append(suspects, suspect{object{table.relation, true}, table.owner, table.isChild || len(named) > 1})
		}
	}
	names := namesComputedBy(st.tree)
	if subject := st.subject(); subject.name != "" {
		if brings, err := names.areActive(ctx, t.ask); err != nil {
			return nil, err
		} else if brings {
			suspects = append(suspects, st.suspect(tables))
		}
	}
	if !asLoader || len(suspects) == 0 {
		return suspects, nil
	}
	borrowed, err := borrowedCode(ctx, t.ask, withCode, min(how, most), names)
	return append(suspects, borrowed...), err
}

// suspect is a definition's subject, given the tables that it reaches.
func (st *statement) suspect(tables []reachedTable) suspect {
	subject := st.subject()
	s := suspect{object: subject, mayBeKept: st.tree.GetCreateStmt() != nil}
	for _, table := range tables {
		if table.name == subject.name && (table.schema == subject.schema || subject.schema == "") {
			s = suspect{object{table.relation, true}, table.owner, table.isChild}
		}
	}
	return s
}

// subject is the object whose owner has chosen a definition's expressions.
func (st *statement) subject() object {
	switch node := st.tree.GetNode().(type) {
	case *pg.Node_CreateStmt, *pg.Node_ViewStmt, *pg.Node_CreateTableAsStmt:
		return object{st.made(), true}
	case *pg.Node_AlterDomainStmt:
		return object{relation: relationNamed(node.AlterDomainStmt.GetTypeName())}
	case *pg.Node_IndexStmt, *pg.Node_AlterTableStmt, *pg.Node_CreatePolicyStmt, *pg.Node_CreateTrigStmt, *pg.Node_RuleStmt:
		return object{relationOf(cmp.Or(st.tree.GetIndexStmt().GetRelation(), st.tree.GetAlterTableStmt().GetRelation(),
			st.tree.GetCreatePolicyStmt().GetTable(), st.tree.GetCreateTrigStmt().GetRelation(), st.tree.GetRuleStmt().GetRelation())), true}
	}
	return object{relation: st.made()}
}

func (t *trust) readAhead(ctx context.Context) error {
	if t.final != nil {
		return nil
	}
	rest, err := t.upcoming.definitions(ctx)
	t.final = map[object]string{}
	for _, st := range rest {
		if given, role := st.handsOver(); given.name != "" {
			t.final[given] = cmp.Or(role, t.config.User)
		}
	}
	return err
}
