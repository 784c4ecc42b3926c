package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
)

// SchemaDump has the scripts that make the users' objects anew, with no owners and no rows.
type SchemaDump struct{ Objects, Grants string }

// DumpPlan names objects by the OIDs of their catalog and of themselves, such as "1259 16400".
type DumpPlan struct {
	Omit map[string]bool
	// Ranks orders some that depend on none of each other, wherever the dump has nothing else between them.
	Ranks map[string]int64
}

// listed is a line of pg_restore's list: a number, an object's two OIDs, and whether it is about privileges or a comment in a schema.
var listed = regexp.MustCompile(`(?m)^\d+; (\d+ \d+) (ACL |DEFAULT ACL )?(COMMENT [^-])?.*\n`)

// choose returns the lines of such a list that one script is to have.
func (p DumpPlan) choose(contents string, grants bool) string {
	lines := slices.DeleteFunc(listed.FindAllStringSubmatch(contents, -1), func(line []string) bool {
		return p.Omit[line[1]] || grants != (line[2] != "") || line[3] != ""
	})
	var chosen strings.Builder
	for len(lines) > 0 {
		run := 1
		for run < len(lines) && p.Ranks[lines[0][1]] != 0 && p.Ranks[lines[run][1]] != 0 {
			run++
		}
		slices.SortFunc(lines[:run], func(a, b []string) int { return cmp.Compare(p.Ranks[a[1]], p.Ranks[b[1]]) })
		for _, line := range lines[:run] {
			chosen.WriteString(line[0])
		}
		lines = lines[run:]
	}
	return chosen.String()
}

// DumpSchema leaves out the schema zoneproof, and the comments on what any schema holds.
func (i *Instance) DumpSchema(ctx context.Context, plan DumpPlan) (dump SchemaDump, err error) {
	key := rand.Text()
	archive, list, output := runDir+"/"+key+".dump", runDir+"/"+key+".list", runDir+"/"+key+".sql"
	defer func() { err = errors.Join(err, i.ws.Remove(archive), i.ws.Remove(list), i.ws.Remove(output)) }()
	forPsql := strings.NewReplacer(`\restrict `+key, "", `\unrestrict `+key, "")
	restore := func(args ...string) (string, error) {
		if _, err := i.ws.Run(ctx, "pg_restore", append(args, "--file", i.ws.ProgramPath(output), i.ws.ProgramPath(archive))...); err != nil {
			return "", err
		}
		text, err := os.ReadFile(i.ws.Path(output))
		return forPsql.Replace(string(text)), err
	}
	_, err = i.ws.Run(ctx, "pg_dump", "--format=custom", "--schema-only", "--no-sync", "--no-publications", "--lock-wait-timeout=1s",
		"--exclude-schema=zoneproof", "--exclude-extension=pg_stat_statements", "--file", i.ws.ProgramPath(archive), conninfo(i.ws, serverPort))
	if err != nil {
		return dump, err
	}
	contents, err := restore("--list")
	if err != nil {
		return dump, err
	}
	for script, grants := range map[*string]bool{&dump.Objects: false, &dump.Grants: true} {
		if err := i.ws.WriteFile(list, plan.choose(contents, grants)); err != nil {
			return dump, err
		}
		*script, err = restore("--no-owner", "--restrict-key", key, "--use-list", i.ws.ProgramPath(list))
		if err != nil {
			return dump, err
		}
	}
	return dump, nil
}
