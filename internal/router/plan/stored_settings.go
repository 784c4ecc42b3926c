package plan

import (
	"cmp"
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

// SettingsChange is what such a statement does.
type SettingsChange uint8

// The zero value is for all other statements.
const (
	StoresSetting SettingsChange = iota + 1
	RemovesSettings
)

// ChangesStoredSettings says what the statement does to them.
func (p *Plan) ChangesStoredSettings() SettingsChange { return p.placement.settingsChange }

// planStoredSetting returns nil, and no error, for any other statement. It refuses what a SET could not do.
func planStoredSetting(stmt proto.Message) (*Plan, error) {
	alter, ok := stmt.(interface{ GetSetstmt() *pg.VariableSetStmt })
	if !ok {
		return planRoleLimits(stmt)
	}
	set, err := planSet(alter.GetSetstmt())
	p := ddlPlan()
	switch {
	case err != nil:
		return nil, err
	case strings.Contains(set.Name, "."): // whether that is allowed depends on the libraries that each backend has loaded
		return nil, sqlerr.Unsupported("storing a custom setting, or an extension's,", "Use SET, or options in the connection's URL.")
	case set.Kind == Set:
		p.placement.settingsChange = StoresSetting
	case set.Kind == Reset, set.Kind == ResetAll:
		p.placement.settingsChange = RemovesSettings
	default:
		return nil, sqlerr.Unsupported("storing a transaction's mode", "Store default_transaction_isolation or its like.")
	}
	return p, nil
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
	var change SettingsChange
	for _, option := range options {
		name, value := option.GetDefElem().GetDefname(), option.GetDefElem().GetArg()
		switch until := value.GetString_().GetSval(); {
		case name == "validUntil" && timeword.InCode(pgsql.Literal(until)):
			return nil, ErrTimeWord
		case name == "validUntil" && until != "infinity", name == "connectionlimit" && value.GetInteger().GetIval() != -1:
			change = StoresSetting
		case name == "validUntil", name == "connectionlimit":
			change = cmp.Or(change, RemovesSettings)
		}
	}
	if change == 0 {
		return nil, nil
	}
	p := ddlPlan()
	p.placement.settingsChange = change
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
