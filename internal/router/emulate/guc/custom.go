package guc

import (
	"regexp"
	"slices"
	"strings"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// A custom setting, such as app.tenant, reads as NULL until a backend has first set
// it, and as '' ever after: no reset undoes that. So a session remembers the names
// that it has set, and nodes lend it only backends that know just those.

const maxCustomSettings = 256

var customName = regexp.MustCompile(`^[a-z_\x{80}-\x{10ffff}][\w$\x{80}-\x{10ffff}]*(\.[a-z_\x{80}-\x{10ffff}][\w$\x{80}-\x{10ffff}]*)+$`)

// IsCustom reports whether a name is an application's own, which takes any value.
func IsCustom(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(name, "plpgsql.") && !setting.IsOwn(name) && customName.MatchString(name)
}

func (st *Session) isNewCustom(name string) bool {
	return !slices.Contains(st.customs, name) && IsCustom(name)
}

// MayDefine reports whether a statement may set a custom setting for the first time.
func (st *Session) MayDefine(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Settings, func(c plan.SettingChange) bool { return st.isNewCustom(c.Name) })
}

// define notes that the session has set a name, which even a rollback doesn't undo.
func (st *Session) define(name string) error {
	if !st.isNewCustom(name) {
		return nil
	}
	if len(st.customs) >= maxCustomSettings || len(name) > setting.MaxBytes/maxCustomSettings {
		return pgmsg.PastLimit("custom settings in a session, or bytes in the name of one", maxCustomSettings, "Keep the values in one setting, as JSON.")
	}
	st.customs = append(st.customs, name)
	step := wire.QuietStep(st.current.LocalSQL(name))
	step.Flags |= wire.Defines
	return st.backends.Owe(step)
}

// Customs returns the names of those that the session has ever set.
func (st *Session) Customs() []string { return st.customs }

// ForBackend returns what a backend must be given for some settings.
func (st *Session) ForBackend(values *setting.Values) []wire.Setting {
	list := slices.Clip(st.beginnable(values).List)
	for _, name := range st.customs {
		if !slices.ContainsFunc(values.List, func(given wire.Setting) bool { return given.Name == name }) {
			list = append(list, wire.Setting{Name: name, Default: true})
		}
	}
	return list
}
