package guc

import (
	"strings"

	"zoneproof/internal/builtin"
	"zoneproof/internal/wire"
)

// A backend checks an extension's setting only once it has loaded the library. Any of a session's backends may have, so a value must pass that check.

// libraryOf returns the extension to which a setting belongs, or "".
func libraryOf(name string) string {
	if strings.HasPrefix(name, "hnsw.") || strings.HasPrefix(name, "ivfflat.") {
		return "vector"
	}
	for _, known := range builtin.SettingOf {
		if library, _, _ := strings.Cut(known, "."); strings.HasPrefix(name, library+".") {
			return library
		}
	}
	return ""
}

// loadingStep loads a library if its extension is installed. LOAD would need a superuser.
func loadingStep(library string) wire.Step {
	return wire.Step{Op: wire.Query, SQL: "SELECT pg_catalog.fmgr_c_validator(oid) FROM pg_catalog.pg_proc WHERE probin OPERATOR(pg_catalog.=) '$libdir/" + library + "' LIMIT 1"}
}
