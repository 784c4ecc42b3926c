package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/pgsql"
)

// A materialized view's rows are not in the WAL, so a cut-over computes them. It does that as the cluster's owner, whom no policy binds yet.

// viewsSQL lists those that the source has filled, each after those that it reads. One is barred if it could get rows that it can't get there:
// if it reads through an object of a role that lacks some table's rights, or that forced row security binds, or reads a view that is empty.
// Its own owner counts all along the way, since functions and a view with security_invoker run as that. A built-in may run a query too.
const viewsSQL = `
	WITH RECURSIVE uses (class, id, used_class, used) AS (
		SELECT 'pg_class'::regclass::oid, ev_class, refclassid, refobjid FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
		WHERE ev_type = '1' AND (refclassid, refobjid) <> ('pg_class'::regclass, ev_class)
		UNION SELECT classid, objid, refclassid, refobjid FROM pg_depend WHERE classid IN ('pg_proc'::regclass, 'pg_operator'::regclass)),
	reached (view, class, id, role) AS (
		SELECT oid, 'pg_class'::regclass::oid, oid, relowner FROM ` + relations + ` WHERE relkind = 'm' AND relispopulated
		UNION SELECT view, used_class, used, coalesce(
			(SELECT relowner FROM ` + relations + ` WHERE (used_class, used) = ('pg_class'::regclass, oid) AND relkind IN ('v', 'm')),
			(SELECT proowner FROM pg_proc WHERE (used_class, used) = (tableoid, oid) AND prosecdef), role)
		FROM reached JOIN uses USING (class, id)),
	forced AS (SELECT oid FROM pg_class WHERE relrowsecurity AND relforcerowsecurity)
	SELECT view::regclass::text, (SELECT pg_get_userbyid(relowner) FROM pg_class WHERE oid = view), bool_or(
		EXISTS (SELECT FROM ` + relations + ` WHERE relkind IN ('r', 'p') AND NOT pg_has_role(role, relowner, 'USAGE'))
		OR EXISTS (SELECT FROM forced WHERE (class, id) = ('pg_class'::regclass, oid) OR class = 'pg_proc'::regclass OR EXISTS (
				SELECT FROM pg_rewrite, regexp_matches(ev_action::text, ':funcid ([0-9]+)', 'g') AS called JOIN pg_proc p ON p.oid = called[1]::oid
				WHERE (class, id) = ('pg_class'::regclass, ev_class) AND proname ~ '_to_xml|^ts_(stat|rewrite)$'))
			AND NOT (SELECT bool_and(rolsuper OR rolbypassrls) FROM pg_roles WHERE oid IN (role, (SELECT relowner FROM pg_class WHERE oid = view)))
		OR EXISTS (SELECT FROM pg_class WHERE (class, id) = (tableoid, oid) AND NOT relispopulated))
	FROM reached GROUP BY view ORDER BY count(DISTINCT id), 1`

const notPopulated = "55000"

// view is a materialized one. Its name is quoted.
type view struct {
	Name, Owner string
	Barred      bool
}

func (s source) views(ctx context.Context) ([]view, error) {
	rows, _ := s.Query(ctx, viewsSQL) // the rows have its error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[view])
}

func (f Follow) announceViews(ctx context.Context, s source) error {
	views, err := s.views(ctx)
	for _, v := range views {
		if v.Barred {
			fmt.Fprintf(f.Progress, "The materialized view %s will stay empty, since a move keeps no owners, and could fill it with rows that %s can't see.\n", v.Name, v.Owner)
		}
	}
	return err
}

func (c *cluster) isFilled(ctx context.Context, v view) (bool, error) {
	filled, err := c.text(ctx, "SELECT relispopulated FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass("+pgsql.Literal(v.Name)+")")
	return filled == "t", err
}

// fillViews comes before the pause, which it would lengthen. So a view lacks the last changes, as it does between any two refreshes.
func (c *cutOver) fillViews(ctx context.Context) error {
	views, err := c.source.views(ctx)
	if err != nil || len(views) == 0 {
		return err
	}
	// No dependency shows that a function's body reads another view. So one that meets an empty view waits, while others get filled.
	for views = slices.DeleteFunc(views, func(v view) bool { return v.Barred }); len(views) > 0; {
		var later []view
		var early error
		for _, v := range views {
			if err := c.fill(ctx, v); pgsql.State(err) == notPopulated {
				later, early = append(later, v), err
			} else if err != nil {
				return err
			}
		}
		if len(later) == len(views) {
			return early
		}
		views = later
	}
	return c.closeIn(ctx)
}

// fill computes as the sessions of the view's owner do on the source.
func (c *cutOver) fill(ctx context.Context, v view) error {
	var sql strings.Builder
	definitions := strings.ToLower(strings.Join(c.cluster.plan.statements(), "\n"))
	for _, role := range []string{"", v.Owner} {
		for _, d := range c.cluster.plan.Defaults {
			isNamedCustom := strings.Contains(d.Name, ".") && strings.Contains(definitions, strings.ToLower(d.Name))
			if d.Role == role && (d.Computes() || isNamedCustom || d.Name == "lc_monetary") {
				fmt.Fprintf(&sql, "SET LOCAL %s = %s; ", pgsql.Identifier(d.Name), pgsql.Literal(d.Value))
			}
		}
	}
	c.say.Printf("Filling the materialized view %s.", v.Name)
	refusal := c.cluster.exec(ctx, sql.String()+"REFRESH MATERIALIZED VIEW "+v.Name)
	if pgsql.State(refusal) == "" || isPassing(refusal) {
		return refusal
	}
	if filled, err := c.cluster.isFilled(ctx, v); err != nil {
		return err
	} else if !filled {
		return fmt.Errorf("fill the materialized view %s: %w\nRefresh it on the cluster yourself, or on the source WITH NO DATA", v.Name, refusal)
	}
	c.say.Printf("It keeps the rows that it has, after: %v", refusal)
	return nil
}

// emptyViews gives a warning for each that the source has filled, and the cluster has not.
func (a *attempt) emptyViews(ctx context.Context) (warnings []string, _ error) {
	views, err := a.source.views(ctx)
	for _, v := range views {
		if filled, err := a.cluster.isFilled(ctx, v); err != nil {
			return nil, err
		} else if !filled {
			warnings = append(warnings, fmt.Sprintf("The materialized view %s is empty. Give what it reads its owners and grants, give it to %s, and refresh it.", v.Name, v.Owner))
		}
	}
	return warnings, err
}
