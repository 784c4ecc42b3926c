package move

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// lateDefaults follows the settings that a script stores for the load's own sessions. Only those that log in later get them,
// so two statements could read one text differently, unless the script sets them too.
type lateDefaults struct {
	user        string
	stored, set []string
}

// admit takes each statement in turn.
func (d *lateDefaults) admit(st *statement) error {
	if st.isSetting() {
		d.noteSet(st.tree)
		return nil
	}
	unset := slices.IndexFunc(d.stored, func(name string) bool { return !slices.Contains(d.set, name) })
	if unset >= 0 && !st.onlyStoresSettings() {
		return fmt.Errorf("the script has stored %s, which only some of a load's sessions would get: put a plain SET of it before this statement", d.stored[unset])
	}
	d.noteStored(st.tree)
	for _, other := range st.others {
		d.noteStored(other.GetStmt())
	}
	return nil
}

func (d *lateDefaults) noteSet(tree *pg.Node) {
	set := tree.GetVariableSetStmt()
	name := set.GetName()
	if _, args := loneCall(tree.GetSelectStmt()); set == nil {
		name = args[0].GetAConst().GetSval().GetSval()
	}
	name = strings.ToLower(name)
	d.set = slices.DeleteFunc(d.set, func(each string) bool { return each == name || set.GetKind() == pg.VariableSetKind_VAR_RESET_ALL })
	if set == nil || set.GetKind() == pg.VariableSetKind_VAR_SET_VALUE {
		d.set = append(d.set, name)
	}
}

func (d *lateDefaults) noteStored(tree *pg.Node) {
	name, role := strings.ToLower(storedBy(tree).GetName()), tree.GetAlterRoleSetStmt().GetRole().GetRolename()
	if slices.Contains(meaningful, name) && (role == "" || role == d.user) { // CURRENT_USER has no name
		d.stored = append(d.stored, name)
	}
}

// storedBy is nil but for ALTER ROLE SET and ALTER DATABASE SET.
func storedBy(tree *pg.Node) *pg.VariableSetStmt {
	return cmp.Or(tree.GetAlterRoleSetStmt().GetSetstmt(), tree.GetAlterDatabaseSetStmt().GetSetstmt())
}

func (st *statement) onlyStoresSettings() bool {
	dumpsBlock := "DO " + strings.TrimSuffix(pgsql.Literal(unlessACluster), "'")
	return len(st.others) == 0 && (storedBy(st.tree) != nil || strings.HasPrefix(st.sql, dumpsBlock))
}
