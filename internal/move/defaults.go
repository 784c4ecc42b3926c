package move

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/terse"
)

// A load carries over neither a server's configuration nor what the source has stored for its database and its roles.

var errOtherDefaults = errors.New("the source's sessions begin with settings that the cluster's lack, and so may store and answer otherwise")

// Default is a setting with which sessions begin. Role is empty if all do.
type Default struct{ Name, Value, Role string }

// meaningful are the settings that decide what a statement means.
var meaningful = strings.Fields(`timezone timezone_abbreviations datestyle intervalstyle lc_monetary lc_numeric lc_time extra_float_digits
	bytea_output xmlbinary xmloption search_path default_text_search_config default_transaction_isolation
	array_nulls standard_conforming_strings transform_null_equals`)

// defaultsSQL gives the database's and the roles', and those of the server that are meaningful.
var defaultsSQL = `
	SELECT split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1), coalesce(rolname, '')
	FROM pg_catalog.pg_db_role_setting LEFT JOIN pg_catalog.pg_roles r ON r.oid = setrole, unnest(setconfig) AS setting
	WHERE setdatabase IN (0, (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()))
		AND (setrole = 0 OR rolcanlogin AND has_database_privilege(r.oid, current_database(), 'CONNECT'))
	UNION SELECT name, reset_val, '' FROM pg_catalog.pg_settings WHERE source NOT IN ('user', 'database user', 'client')
		AND pg_catalog.lower(name) IN (` + listed(meaningful, pgsql.Literal) + `)
	ORDER BY 3, 1`

// ownDefaultSQL gives the cluster's value of a setting, or no row if that only tunes a server or its log.
const ownDefaultSQL = `
	SELECT coalesce(reset_val, CASE WHEN %[1]s ~ '[.]' THEN pg_catalog.current_setting(%[1]s, true) END)
	FROM (SELECT) AS one LEFT JOIN pg_catalog.pg_settings ON pg_catalog.lower(name) = pg_catalog.lower(%[1]s)
	WHERE coalesce(category, '') !~ '^(Query Tuning|Resource Usage|Reporting and Logging|Statistics|Write-Ahead Log|Vacuuming)'`

// connectPlainly leaves out PGTZ, which would hide a server's own time zone.
func connectPlainly(ctx context.Context, url string, settings ...string) (*client, error) {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	delete(config.RuntimeParams, "timezone")
	c := &client{config: config, settings: settings}
	return c, c.reconnect(ctx)
}

func readDefaults(ctx context.Context, url string) (defaults []Default, _ error) {
	c, err := connectPlainly(ctx, url, "SET search_path = ''; SET client_encoding = 'UTF8';")
	if err != nil {
		return nil, err
	}
	defer c.close()
	rows, err := c.rows(ctx, defaultsSQL)
	for _, row := range rows {
		defaults = append(defaults, Default{row[0], row[1], row[2]})
	}
	return defaults, err
}

// CompareDefaults fails if a live source gives its sessions settings that the cluster's lack, other than some known ones. It returns them all.
func (l Load) CompareDefaults(ctx context.Context, source string, known []Default) ([]Default, error) {
	all, err := readDefaults(ctx, source)
	if err != nil {
		return nil, err
	}
	unknown := slices.DeleteFunc(slices.Clone(all), func(d Default) bool { return slices.Contains(known, d) })
	return all, l.compareDefaults(ctx, unknown)
}

// compareDefaults has a session of its own, in which no script has set anything.
func (l Load) compareDefaults(ctx context.Context, defaults []Default) error {
	if l.AcceptSettings || len(defaults) == 0 {
		return nil
	}
	w, err := connectPlainly(ctx, l.URL)
	if err != nil {
		return err
	}
	defer w.close()
	var lines strings.Builder
	for _, d := range defaults {
		var own [][]string
		err := w.insist(ctx, func() (err error) {
			own, err = w.rows(ctx, fmt.Sprintf(ownDefaultSQL, pgsql.Literal(d.Name)))
			return err
		})
		if err != nil {
			return fmt.Errorf("read the cluster's %s: %w", d.Name, err)
		}
		if len(own) > 0 && plainValue(own[0][0]) != plainValue(d.Value) {
			fmt.Fprintf(&lines, "\n  %s, where the cluster has %q", d, own[0][0])
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	return fmt.Errorf("%w:%s\nGo on with --accept-settings. Then store them with ALTER DATABASE SET or ALTER ROLE SET, or give them in the application's URL", errOtherDefaults, &lines)
}

// Computes reports whether it can change what a check, an index or a materialized view gives.
func (d Default) Computes() bool { return slices.Contains(computing, strings.ToLower(d.Name)) }

// String leaves out the value of a custom setting, which may be a secret.
func (d Default) String() string {
	return d.Name + " is " + terse.Choose(strings.Contains(d.Name, "."), "set", strconv.Quote(d.Value)) + terse.Choose(d.Role == "", "", " for the role "+d.Role)
}

var synonyms = map[string]string{
	"etc/utc": "utc", "gmt": "utc", "etc/gmt": "utc", "posix": "c", "c.utf-8": "c", "c.utf8": "c",
	"true": "on", "yes": "on", "false": "off", "no": "off", "0ms": "0", "0s": "0", "0min": "0", "iso": "iso,mdy",
}

func plainValue(value string) string {
	value = strings.NewReplacer(" ", "", `"`, "").Replace(strings.ToLower(value))
	if usual, ok := synonyms[value]; ok {
		return usual
	}
	return value
}

// givenDefault reads an ALTER DATABASE or an ALTER ROLE as pg_dump writes them.
func (st *statement) givenDefault() (d Default, found bool) {
	set := st.tree.GetAlterDatabaseSetStmt().GetSetstmt()
	if ofRole := st.tree.GetAlterRoleSetStmt(); ofRole != nil {
		set, d.Role = ofRole.GetSetstmt(), ofRole.GetRole().GetRolename()
	}
	var values []string
	for _, value := range set.GetArgs() {
		values = append(values, constant(value))
	}
	d.Name, d.Value = set.GetName(), strings.Join(values, ", ")
	return d, len(values) > 0
}
