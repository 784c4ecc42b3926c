package plan

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/plan/finding"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/sql/ast"
	"zoneproof/internal/sql/effect"
	"zoneproof/internal/sql/lexer"
	"zoneproof/internal/sql/sqlerr"
	"zoneproof/internal/terse"
)

var (
	// nameLists are the settings whose items SET quotes as identifiers.
	nameLists = terse.SetOf(`search_path temp_tablespaces local_preload_libraries session_preload_libraries`)
	// plainLists are the other settings that take several items.
	plainLists = terse.SetOf(`datestyle createrole_self_grant restrict_nonsystem_relation_kind`)

	isolationLevels = map[string]bool{"serializable": true, "repeatable read": true, "read committed": true, "read uncommitted": true}
	// utf8Names are the client encodings in which a key's bytes are the stored ones.
	utf8Names = terse.SetOf(`utf8 unicode sqlascii`)

	trueWords  = terse.SetOf(`1 on t tr tru true y ye yes`)
	falseWords = terse.SetOf(`0 of off f fa fal fals false n no`)

	bareName     = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	encodingJunk = regexp.MustCompile(`[^a-z0-9]`)
)

// exitOnError would make each error look like the loss of a backend.
const exitOnError = "exit_on_error"

// CheckSetting refuses a value under which statements could not be routed. The
// Planner applies it to SET; a router must apply it to a client's start-up options.
func CheckSetting(name, value string) error {
	switch name = lexer.LowerASCII(name); name {
	case "session_authorization":
		return sqlerr.Unsupported("changing the session's user", "Use SET ROLE, or connect as that role.")
	case "seed":
		return errSeed
	case "standard_conforming_strings":
		if onOff(value) == "off" {
			return sqlerr.Unsupported("standard_conforming_strings = off", "Write strings with backslash escapes as E'...'.")
		}
	case "transform_null_equals":
		if onOff(value) == "on" {
			return sqlerr.Unsupported("transform_null_equals = on", "Write IS NULL.")
		}
	case exitOnError:
		if onOff(value) != "off" {
			return sqlerr.Unsupported("exit_on_error = on", "Close the connection when a statement fails. In psql, set ON_ERROR_STOP.")
		}
	case "client_encoding":
		if !utf8Names[encodingJunk.ReplaceAllString(lexer.LowerASCII(value), "")] {
			return sqlerr.Unsupported("a client_encoding other than UTF8", "Set the client's encoding to UTF8.")
		}
	}
	return nil
}

// onOff reads a Boolean as PostgreSQL does, and returns "" if it is none.
func onOff(value string) string {
	value = lexer.LowerASCII(value)
	return terse.Choose(trueWords[value], "on", terse.Choose(falseWords[value], "off", ""))
}

// set reports whether the setting is a transaction mode.
func (m *Modes) set(name, value string) (isMode bool, err error) {
	valid := onOff(value) != ""
	switch name {
	case "transaction_isolation":
		m.Isolation = lexer.LowerASCII(value)
		valid = isolationLevels[m.Isolation]
	case "transaction_read_only":
		m.ReadOnly = onOff(value)
	case "transaction_deferrable":
		m.Deferrable = onOff(value)
	default:
		return false, nil
	}
	if !valid {
		return true, sqlerr.New(sqlerr.CodeBadParameter, `invalid value for parameter "`+name+`": "`+value+`"`, "")
	}
	return true, nil
}

// SpellDefaultMode returns the default of a transaction's mode as SHOW would, and any other setting's value as it is.
func SpellDefaultMode(name, value string) (string, error) {
	var m Modes
	if mode, isDefault := strings.CutPrefix(name, "default_"); isDefault && isMode(mode) {
		_, err := m.set(mode, value)
		return m.Isolation + m.ReadOnly + m.Deferrable, err
	}
	return value, nil
}

func modesOf(options []*pg.Node) (Modes, error) {
	var modes Modes
	for _, option := range options {
		if _, err := modes.set(option.GetDefElem().GetDefname(), ast.TextOf(option.GetDefElem().GetArg().GetAConst())); err != nil {
			return Modes{}, err
		}
	}
	return modes, nil
}

func planSet(stmt *pg.VariableSetStmt) (*Plan, error) {
	plan := &Plan{Kind: Set, Tag: "SET", Name: lexer.LowerASCII(stmt.GetName()), Local: stmt.GetIsLocal(), Effects: effect.Of(effect.NoSnapshot)}
	var err error
	switch kind := stmt.GetKind(); {
	case kind == pg.VariableSetKind_VAR_SET_VALUE:
		if plan.Value, err = settingValue(plan.Name, stmt.GetArgs()); err != nil {
			return nil, err
		}
		if isMode, err := plan.Modes.set(plan.Name, plan.Value); isMode {
			plan.Kind = SetTransaction
			return plan, err
		}
		err = CheckSetting(plan.Name, plan.Value)
	case kind == pg.VariableSetKind_VAR_RESET_ALL:
		plan.Kind, plan.Tag = ResetAll, "RESET"
	case kind == pg.VariableSetKind_VAR_SET_MULTI && plan.Name == "transaction snapshot":
		plan.Kind, plan.Name, plan.Value = ImportSnapshot, "", ast.TextOf(stmt.GetArgs()[0].GetAConst())
	case kind == pg.VariableSetKind_VAR_SET_MULTI:
		plan.Kind, plan.Name = terse.Choose(plan.Name == "transaction", SetTransaction, SetCharacteristics), ""
		plan.Modes, err = modesOf(stmt.GetArgs())
	case (kind == pg.VariableSetKind_VAR_RESET || kind == pg.VariableSetKind_VAR_SET_DEFAULT) && !isMode(plan.Name):
		plan.Kind, plan.Tag = Reset, terse.Choose(kind == pg.VariableSetKind_VAR_RESET, "RESET", "SET")
	default:
		err = sqlerr.Unsupported("this form of SET or RESET", "Give the setting or the transaction mode a value.")
	}
	return plan, err
}

func isMode(name string) bool {
	is, _ := new(Modes).set(name, "")
	return is
}

// settingValue joins SET's arguments into the text that set_config takes.
func settingValue(name string, args []*pg.Node) (string, error) {
	if len(args) > 1 && !nameLists[name] && !plainLists[name] {
		return "", sqlerr.New(sqlerr.CodeBadParameter, "SET "+name+" takes only one argument", "")
	}
	items := make([]string, len(args))
	for i, arg := range args {
		switch c := arg.GetAConst(); {
		case arg.GetTypeCast() != nil:
			return zoneInterval(arg.GetTypeCast())
		case c == nil:
			return "", sqlerr.New(sqlerr.CodeSyntax, "SET takes no parameters", "Write the value as a literal.")
		case c.GetSval() != nil && nameLists[name]:
			items[i] = quoteName(ast.TextOf(c))
		default:
			items[i] = ast.TextOf(c)
		}
	}
	return strings.Join(items, ", "), nil
}

// SetList returns a SET LOCAL for a setting that is a list of names, or "" for any other. Exact says
// that SHOW then spells the list as it is given, which holds for any that a SET has given.
func SetList(name, list string) (sql string, exact bool) {
	if !nameLists[name] {
		return "", false
	}
	items := lexer.SplitNames(list)
	if len(items) == 0 {
		items = []string{""}
	}
	quoted := make([]string, len(items))
	for i, item := range items {
		quoted[i] = quoteName(item)
	}
	return setting.SetSQL(name, items...), strings.Join(quoted, ", ") == list
}

// zoneInterval spells the argument of SET TIME ZONE INTERVAL.
func zoneInterval(cast *pg.TypeCast) (string, error) {
	const hourToMinute = 1<<10 | 1<<11 // PostgreSQL's mask of interval fields
	text, fields := ast.TextOf(cast.GetArg().GetAConst()), cast.GetTypeName().GetTypmods()
	if len(fields) > 0 && (fields[0].GetAConst().GetIval().GetIval() != hourToMinute || strings.Count(text, ":") != 1) {
		return "", sqlerr.Unsupported("this interval as a time zone", "Write it like INTERVAL '-08:00'.")
	}
	return "INTERVAL '" + text + "'", nil
}

// quoteName quotes only where PostgreSQL's quote_ident does, since SHOW shows it.
func quoteName(name string) string {
	if bareName.MatchString(name) {
		scanned, err := pg.Scan(name)
		if err == nil && scanned.GetTokens()[0].GetKeywordKind() <= pg.KeywordKind_UNRESERVED_KEYWORD {
			return name
		}
	}
	return pgsql.Identifier(name)
}

// setConfig analyzes a call of set_config that is not a statement of its own.
func (a *analysis) setConfig(args []*pg.Node) {
	name, local := args[0].GetAConst().GetSval().GetSval(), args[2].GetAConst().GetBoolval()
	if ast.NameOf(args[0].GetColumnRef().GetFields()).Name == "name" {
		name = a.onlySetting
	}
	a.Exact = true
	a.changeSetting(SettingChange{Name: terse.Choose(local == nil, "", name), Local: local.GetBoolval(), MayReset: args[1].GetAConst().GetSval() == nil})
}

// changeSetting lets a DO block change its search path. What its names then mean is unknown, as in dynamic SQL.
func (a *analysis) changeSetting(change SettingChange) {
	if a.frame == nil || a.frame.what != theBlock || lexer.LowerASCII(change.Name) != setting.SearchPath {
		changeSetting(a.Findings, change)
		return
	}
	change.Name = setting.SearchPath
	a.Add(effect.Dynamic, effect.Undeclarable)
	a.AddSetting(change)
}

// changeSetting notes a change that the router must read back. The name is empty if unknown.
func changeSetting(f *finding.Findings, change SettingChange) {
	change.Name = lexer.LowerASCII(change.Name)
	switch name := change.Name; {
	case name == "" || isMode(name) || strings.HasPrefix(name, ast.OwnSchema+"."):
		f.Refuse(errSetConfig)
	case name == setting.Role: // what follows it was planned for the old one
		f.Refuse(sqlerr.Unsupported("changing the role inside a query or a function", "Send SET ROLE, or a SELECT of only set_config calls."))
	case name == "search_path" && f.InCode:
		f.RefuseIfSharded(sqlerr.Unsupported("changing search_path inside a function", "Give the function a SET clause."))
	default:
		f.Refuse(CheckSetting(name, ""))
	}
	f.AddSetting(change)
}

// onlySetting returns the x of SELECT ... FROM pg_settings WHERE name = 'x',
// by which pg_dump sets what the server may lack.
func onlySetting(stmt *pg.SelectStmt) string {
	from, where := stmt.GetFromClause(), stmt.GetWhereClause().GetAExpr()
	if len(from) != 1 || from[0].GetRangeVar().GetRelname() != "pg_settings" || where.GetKind() != pg.A_Expr_Kind_AEXPR_OP ||
		ast.NameOf(where.GetName()).Name != "=" || ast.NameOf(where.GetLexpr().GetColumnRef().GetFields()).Name != "name" {
		return ""
	}
	return ast.TextOf(where.GetRexpr().GetAConst())
}
