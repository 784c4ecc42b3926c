package txn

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

// placeholder reports whether a name is an application's own, which takes any value.
func placeholder(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(name, "plpgsql.") && !setting.IsOwn(name) && customName.MatchString(name)
}

func (s *State) isNewCustom(name string) bool {
	return !slices.Contains(s.settings.customs, name) && placeholder(name)
}

// MayDefine reports whether a statement may set a custom setting for the first time.
func (s *State) MayDefine(p *plan.Plan) bool {
	return slices.ContainsFunc(p.Settings, func(c plan.SettingChange) bool { return s.isNewCustom(c.Name) })
}

// define notes that the session has set a name, which even a rollback doesn't undo.
func (co *Coordinator) define(name string) error {
	if !co.isNewCustom(name) {
		return nil
	}
	if len(co.settings.customs) >= maxCustomSettings || len(name) > setting.MaxBytes/maxCustomSettings {
		return pgmsg.PastLimit("custom settings in a session, or bytes in the name of one", maxCustomSettings, "Keep the values in one setting, as JSON.")
	}
	co.settings.customs = append(co.settings.customs, name)
	step := QuietStep(co.settings.current.LocalSQL(name))
	step.Flags |= wire.Defines
	return co.owe(step, maxOwed)
}

// withCustoms returns what a backend must be given for some settings.
func (st *settingState) withCustoms(values *setting.Values) []wire.Setting {
	list := slices.Clip(values.List)
	for _, name := range st.customs {
		if !slices.ContainsFunc(values.List, func(given wire.Setting) bool { return given.Name == name }) {
			list = append(list, wire.Setting{Name: name, Default: true})
		}
	}
	return list
}
