package upgrade

import (
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
)

// mostNamed bounds the length of a halt's reason. The next try names the rest.
const mostNamed = 50

// storedSettings has the statements that remove what routers of release 0.3.1 don't apply. The catalog may be nil.
func storedSettings(c *catalog.Catalog) (statements []string) {
	if c == nil {
		return nil
	}
	for _, setting := range c.Settings {
		if setting.Role == "" {
			statements = append(statements, "ALTER DATABASE zoneproof RESET ALL")
		} else {
			role := "ALTER ROLE " + pgsql.Identifier(setting.Role)
			statements = append(statements, role+" RESET ALL", role+" IN DATABASE zoneproof RESET ALL")
		}
	}
	for _, role := range c.Roles {
		if role.Connections != nil {
			statements = append(statements, "ALTER ROLE "+pgsql.Identifier(role.Name)+" CONNECTION LIMIT -1")
		}
		if role.ValidUntil != 0 {
			statements = append(statements, "ALTER ROLE "+pgsql.Identifier(role.Name)+" VALID UNTIL 'infinity' (or NOLOGIN, to keep it out)")
		}
	}
	statements = slices.Compact(slices.Sorted(slices.Values(statements)))
	return statements[:min(len(statements), mostNamed)]
}
