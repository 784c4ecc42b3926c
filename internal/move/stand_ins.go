package move

import (
	"regexp"
	"slices"
	"strings"

	"zoneproof/internal/pgsql"
)

// A single PostgreSQL lacks what every cluster has. So a dump makes a stand-in for each such object that its schema names.

type standIn struct {
	name       string
	statements []string
}

var ownObjects = []standIn{
	{"timeless", []string{"CREATE DOMAIN zoneproof.timeless AS text"}},
	{"shard_of", []string{
		"CREATE FUNCTION zoneproof.shard_of(key bigint)" + onlyShard,
		"CREATE FUNCTION zoneproof.shard_of(key uuid)" + onlyShard,
		"CREATE FUNCTION zoneproof.shard_of(key text)" + onlyShard,
	}},
	{"backend_pid", []string{"CREATE FUNCTION zoneproof.backend_pid() RETURNS integer STABLE PARALLEL RESTRICTED RETURN pg_catalog.pg_backend_pid()"}},
	{"pg_stat_statements", []string{"CREATE EXTENSION pg_stat_statements SCHEMA zoneproof"}},
}

const onlyShard = " RETURNS integer STABLE STRICT PARALLEL SAFE RETURN 0"

var ownRoles = []string{"zoneproof_operator", "zoneproof_consumer"}

// standIns gives statements that do nothing on a cluster. It goes by a schema's text, since the catalogs don't know what most functions name.
func standIns(schema string) (blocks []string) {
	for _, role := range ownRoles {
		if strings.Contains(schema, role) {
			blocks = append(blocks, UnlessThere("CREATE ROLE "+role))
		}
	}
	var statements []string
	for _, object := range ownObjects {
		if regexp.MustCompile(`(?i)\bzoneproof"?\s*\.\s*"?` + object.name).MatchString(schema) {
			statements = append(statements, object.statements...)
		}
	}
	if len(statements) == 0 {
		return blocks
	}
	statements = slices.Insert(statements, 0, "CREATE SCHEMA zoneproof", "GRANT USAGE ON SCHEMA zoneproof TO PUBLIC")
	// A router would refuse them in a literal, although no shard takes that branch.
	return append(blocks, "DO "+pgsql.Literal("DECLARE script text := $$"+strings.Join(statements, ";\n")+
		"$$;\nBEGIN IF pg_catalog.to_regnamespace('zoneproof') IS NULL THEN EXECUTE script; END IF; END")+";")
}
