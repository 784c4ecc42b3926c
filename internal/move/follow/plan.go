package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/collation"
	"zoneproof/internal/move"
	"zoneproof/internal/pgsql"
)

// statementsInBlock keeps a DO block far below a router's limits on a text.
const statementsInBlock = 200

var errSchemaChanged = errors.New("the source's schema has changed, and a move carries no DDL")

// plan is the source's schema, parted by when the cluster gets each statement. It is stored as JSON.
type plan struct {
	Keys []move.Key
	// Defaults are the source's when the move began, and Roles the quoted names of those that its policies need.
	Defaults []move.Default
	Roles    []string
	// Settings begin each script. Tables come before the rows, and Indexes after them.
	Settings, Tables, Indexes []string
	// Opening has what would repeat or refuse the source's changes: triggers, foreign keys and checks that are not valid. None of it reads a row.
	Opening []string
	// Forcing follows that at once, and forces row security.
	Forcing []string
	// The validation of ForeignKeys can wait until writes go on, and can be repeated. So can Afterwards.
	ForeignKeys []foreignKey
	Afterwards  []string
}

func readPlan(ctx context.Context, s source, url string) (p plan, _ collation.Collation, _ error) {
	schema, err := move.ReadSchema(ctx, url, "--exclude-schema="+ownName, "--exclude-schema=zoneproof") // a dump's stand-ins are in that
	if err != nil {
		return p, schema.Collation, err
	}
	definitions, err := s.withRevocations(ctx, schema.Definitions)
	for _, d := range definitions {
		p.add(d)
	}
	return p, schema.Collation, err
}

func (p *plan) add(d move.Definition) {
	var change *pg.AlterTableCmd
	if changes := d.Tree.GetAlterTableStmt().GetCmds(); len(changes) == 1 {
		change = changes[0].GetAlterTableCmd()
	}
	for _, role := range d.Tree.GetCreatePolicyStmt().GetRoles() {
		if name := role.GetRoleSpec().GetRolename(); name != "" && !strings.HasPrefix(name, "pg_") && !slices.Contains(p.Roles, pgsql.Identifier(name)) {
			p.Roles = append(p.Roles, pgsql.Identifier(name))
		}
	}
	constraint, trigger := change.GetDef().GetConstraint(), d.Tree.GetCreateTrigStmt()
	switch about := d.Tree.GetCommentStmt().GetObjtype(); {
	case change.GetSubtype() == pg.AlterTableType_AT_ReplicaIdentity: // a cluster has its own
	case trigger.GetTrigname() == ownName || change.GetName() == ownName:
	case slices.Contains([]string{ownName, ownName + "_drops"}, d.Tree.GetCreateEventTrigStmt().GetTrigname()+d.Tree.GetAlterEventTrigStmt().GetTrigname()):
	case d.Tree.GetVariableSetStmt() != nil || d.Tree.GetSelectStmt() != nil:
		p.Settings = append(p.Settings, d.SQL)
	case change.GetSubtype() == pg.AlterTableType_AT_ForceRowSecurity:
		p.Forcing = append(p.Forcing, d.SQL)
	case trigger != nil || constraint.GetSkipValidation() || d.Tree.GetAlterDomainStmt().GetDef().GetConstraint().GetSkipValidation() ||
		slices.Contains(withheldChanges, change.GetSubtype()):
		p.Opening = append(p.Opening, d.SQL)
	case constraint.GetContype() == pg.ConstrType_CONSTR_FOREIGN:
		on := d.Tree.GetAlterTableStmt().GetRelation()
		p.Opening = append(p.Opening, strings.TrimSuffix(d.SQL, ";")+" NOT VALID;")
		p.ForeignKeys = append(p.ForeignKeys, foreignKey{pgsql.Qualified(on.GetSchemaname(), on.GetRelname()), constraint.GetConname()})
	case about == pg.ObjectType_OBJECT_TRIGGER || about == pg.ObjectType_OBJECT_TABCONSTRAINT || about == pg.ObjectType_OBJECT_DOMCONSTRAINT:
		p.Afterwards = append(p.Afterwards, d.SQL)
	case len(p.Indexes) > 0 || d.FollowsTables || d.Tree.GetCreatePolicyStmt() != nil:
		p.Indexes = append(p.Indexes, d.SQL)
	default:
		p.Tables = append(p.Tables, d.SQL)
	}
}

var withheldChanges = []pg.AlterTableType{
	pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_EnableTrig,
	pg.AlterTableType_AT_EnableAlwaysTrig, pg.AlterTableType_AT_EnableReplicaTrig,
}

func (p *plan) statements() []string { return append(p.unforced(), p.Forcing...) }

// unforced is for a check, which goes on to read the tables.
func (p *plan) unforced() []string {
	var validations []string
	for _, k := range p.ForeignKeys {
		validations = append(validations, k.validation())
	}
	return slices.Concat(p.Settings, p.Tables, p.Indexes, p.Opening, validations, p.Afterwards)
}

// makeRoles comes before the policies, which can't wait: without one that restricts it, a role that is made meanwhile would read too much.
func (p *plan) makeRoles() (statements []string) {
	for _, role := range p.Roles {
		statements = append(statements, move.UnlessThere("CREATE ROLE "+role))
	}
	return statements
}

// requireSame names a statement that only one of the plans has.
func (p *plan) requireSame(now plan) error {
	was, is := p.statements(), now.statements()
	how, odd := "now has", firstBeyond(is, was)
	if odd == "" {
		how, odd = "no longer has", firstBeyond(was, is)
	}
	if odd == "" {
		return nil
	}
	return fmt.Errorf("%w. It %s:\n%s\nUndo that and run the same command again, or %s", errSchemaChanged, how, odd, startOver)
}

func firstBeyond(these, others []string) string {
	others = slices.Sorted(slices.Values(others))
	for _, sql := range these {
		if _, found := slices.BinarySearch(others, sql); !found {
			return sql
		}
	}
	return ""
}

// inBlocks saves time, since most of what DDL costs a cluster is spent once for each statement that it is sent.
func inBlocks(statements []string) (blocks []string) {
	for some := range slices.Chunk(statements, statementsInBlock) {
		body, tag := strings.Join(some, "\n"), "$block"
		for strings.Contains(body, tag) {
			tag += "_"
		}
		blocks = append(blocks, fmt.Sprintf("DO %s$ BEGIN\n%s\nEND %[1]s$;", tag, body))
	}
	return blocks
}
