package builtin

import (
	"maps"
	"slices"
)

// SettingOf has the functions of trusted extensions that change a setting for the session.
var SettingOf = map[string]string{"set_limit": "pg_trgm.similarity_threshold", "isn_weak": "isn.weak"}

// ExtensionSetters are their names.
var ExtensionSetters = slices.Sorted(maps.Keys(SettingOf))
