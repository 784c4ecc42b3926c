package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/sql/timeword"
)

// storedSettings is the catalog in which PostgreSQL would keep what ALTER ROLE SET and ALTER DATABASE SET store.
const storedSettings = "pg_db_role_setting"

var errStoringInCode = sqlerr.Unsupported("ALTER ROLE or ALTER DATABASE SET in a function or a DO block", "Send it as a statement of its own.")

// ChangesStoredSettings says that the statement stores or removes one, or a role's limit.
func (p *Plan) ChangesStoredSettings() bool { return p.placement.changesSettings }

// planStoredSetting returns nil, and no error, for any other statement. It refuses what a SET could not do.
func planStoredSetting(stmt proto.Message) (*Plan, error) {
	alter, ok := stmt.(interface{ GetSetstmt() *pg.VariableSetStmt })
	if !ok {
		return planRoleLimits(stmt)
	}
	set, err := planSet(alter.GetSetstmt())
	switch {
	case err != nil:
		return nil, err
	case strings.Contains(set.Name, "."): // whether that is allowed depends on the libraries that each backend has loaded
		return nil, sqlerr.Unsupported("storing a custom setting, or an extension's,", "Use SET, or options in the connection's URL.")
	case set.Kind != Set && set.Kind != Reset && set.Kind != ResetAll:
		return nil, sqlerr.Unsupported("storing a transaction's mode", "Store default_transaction_isolation or its like.")
	}
	return settingsPlan(), nil
}

func settingsPlan() *Plan {
	p := ddlPlan()
	p.placement.changesSettings = true
	return p
}

// planRoleLimits is for a statement that has CONNECTION LIMIT or VALID UNTIL, which are stored as settings are.
func planRoleLimits(stmt proto.Message) (*Plan, error) {
	var options []*pg.Node
	switch role := stmt.(type) {
	case *pg.CreateRoleStmt:
		options = role.GetOptions()
	case *pg.AlterRoleStmt:
		options = role.GetOptions()
	}
	var p *Plan
	for _, option := range options {
		switch name := option.GetDefElem().GetDefname(); {
		case name == "validUntil" && timeword.InCode(pgsql.Literal(option.GetDefElem().GetArg().GetString_().GetSval())):
			return nil, ErrTimeWord
		case name == "validUntil", name == "connectionlimit":
			p = settingsPlan()
		}
	}
	return p, nil
}

// showStoredSettings takes a use of that catalog, from which the shards have moved the rows.
func (u *statisticsUses) showStoredSettings(v *pg.RangeVar) {
	switch {
	case !u.Names.StoresSettings:
	case u.InStatement() && !u.needsRealTable(v):
		u.noteStandIn(v)
	default:
		u.Refuse(sqlerr.Unsupported(storedSettings+" in a function or a view, or beside a system column,", "Read it in a statement of its own, or read pg_roles."))
	}
}
