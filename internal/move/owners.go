package move

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/pgsql"
)

// A dump names an object's owner just after it has made the object. A load must know that first: see deputies.

// ownersFirst holds a definition back until its owner is known.
type ownersFirst struct {
	yield func(*statement) bool
	// held has the definition, and what has since altered its object.
	held []*statement
}

func (o *ownersFirst) take(st *statement) bool {
	if len(o.held) > 0 && len(st.others) == 0 {
		made := o.held[0].made()
		if given, _ := st.gives(); given == made {
			o.held[0].handover = st
		} else if relationOf(st.tree.GetAlterTableStmt().GetRelation()) == made {
			o.held = append(o.held, st)
			return true
		}
	}
	if !o.flush() {
		return false
	}
	if st.made().schema == "" || len(st.others) > 0 { // which no dump writes
		return o.yield(st)
	}
	o.held = append(o.held, st)
	return true
}

func (o *ownersFirst) flush() bool {
	held := o.held
	o.held = nil
	return !slices.ContainsFunc(held, func(st *statement) bool { return !o.yield(st) })
}

func (r relation) quoted() string { return pgsql.Qualified(r.schema, r.name) }

func relationNamed(parts []*pg.Node) relation {
	if len(parts) != 2 {
		return relation{}
	}
	return relation{parts[0].GetString_().GetSval(), parts[1].GetString_().GetSval()}
}

// made names what a statement defines, if that can have an expression. Even a constant runs code, if it holds a domain.
func (st *statement) made() relation {
	switch node := st.tree.GetNode().(type) {
	case *pg.Node_CreateStmt:
		return relationOf(node.CreateStmt.GetRelation())
	case *pg.Node_ViewStmt:
		return relationOf(node.ViewStmt.GetView())
	case *pg.Node_CreateTableAsStmt:
		return relationOf(node.CreateTableAsStmt.GetInto().GetRel())
	case *pg.Node_CreateFunctionStmt:
		return relationNamed(node.CreateFunctionStmt.GetFuncname())
	case *pg.Node_CreateDomainStmt:
		return relationNamed(node.CreateDomainStmt.GetDomainname())
	case *pg.Node_CreateStatsStmt:
		return relationNamed(node.CreateStatsStmt.GetDefnames())
	case *pg.Node_DefineStmt:
		if node.DefineStmt.GetKind() == pg.ObjectType_OBJECT_AGGREGATE {
			return relationNamed(node.DefineStmt.GetDefnames())
		}
	}
	return relation{}
}

// gives returns the object and the role of a statement that only changes an owner. The role is empty for the session's own.
func (st *statement) gives() (object relation, role string) {
	if changes := st.tree.GetAlterTableStmt().GetCmds(); len(changes) == 1 && st.altersTable(pg.AlterTableType_AT_ChangeOwner) {
		return relationOf(st.tree.GetAlterTableStmt().GetRelation()), changes[0].GetAlterTableCmd().GetNewowner().GetRolename()
	}
	change := st.tree.GetAlterOwnerStmt()
	name := slices.Concat(change.GetObject().GetList().GetItems(), change.GetObject().GetObjectWithArgs().GetObjname())
	return relationNamed(name), change.GetNewowner().GetRolename()
}

// referred lists the tables to which a statement adds foreign keys, but for one that it makes.
func (st *statement) referred() (tables []relation) {
	if st.tree.GetCreateStmt() == nil && st.tree.GetAlterTableStmt() == nil {
		return nil
	}
	for _, c := range nodesOf[*pg.Constraint](st.tree) {
		if table := relationOf(c.GetPktable()); table.schema != "" && table != st.made() {
			tables = append(tables, table)
		}
	}
	return tables
}

// ownership is what a dump has said so far of who owns its objects. An empty name stands for the loader, and for the owner of what was there before.
type ownership struct {
	loader             string
	relations, domains map[relation]string
	children           map[relation][]relation
	// above has the table of an index, and partitioned that of a partition.
	above, partitioned map[relation]relation
	schemas            []string
}

func newOwnership(loader string) *ownership {
	return &ownership{
		loader: loader, relations: map[relation]string{}, domains: map[relation]string{}, children: map[relation][]relation{},
		above: map[relation]relation{}, partitioned: map[relation]relation{}, schemas: []string{"public"},
	}
}

func (o *ownership) newOwner(handover *statement) string {
	if handover == nil {
		return ""
	}
	if _, role := handover.gives(); role != o.loader && role != ownersRole {
		return role
	}
	return ""
}

// note takes each statement in turn.
func (o *ownership) note(st *statement) {
	made := st.made()
	for _, schema := range []string{made.schema, st.tree.GetCreateSchemaStmt().GetSchemaname()} {
		if schema != "" && !slices.Contains(o.schemas, schema) {
			o.schemas = append(o.schemas, schema)
		}
	}
	switch node := st.tree.GetNode().(type) {
	case *pg.Node_CreateDomainStmt:
		o.domains[made] = o.newOwner(st.handover)
	case *pg.Node_CreateStmt, *pg.Node_ViewStmt, *pg.Node_CreateTableAsStmt:
		if st.handover != nil || !st.tree.GetViewStmt().GetReplace() {
			o.relations[made] = o.newOwner(st.handover)
		}
		for _, above := range st.tree.GetCreateStmt().GetInhRelations() {
			parent := relationOf(above.GetRangeVar())
			o.children[parent] = append(o.children[parent], made)
		}
	case *pg.Node_IndexStmt:
		table := relationOf(node.IndexStmt.GetRelation())
		o.above[relation{table.schema, node.IndexStmt.GetIdxname()}] = table
	case *pg.Node_AlterTableStmt:
		table := relationOf(node.AlterTableStmt.GetRelation())
		if given, _ := st.gives(); o.relations[given] != "" {
			o.relations[given] = o.newOwner(st)
		}
		for _, command := range node.AlterTableStmt.GetCmds() {
			switch change := command.GetAlterTableCmd(); {
			case st.makesIndex():
				o.above[relation{table.schema, change.GetDef().GetConstraint().GetConname()}] = table
			case change.GetSubtype() == pg.AlterTableType_AT_AttachPartition:
				partition := relationOf(change.GetDef().GetPartitionCmd().GetName())
				o.children[table], o.partitioned[partition] = append(o.children[table], partition), table
			}
		}
	}
}

// needs lists the roles whose rights a statement needs. It lists none if those include the loader's.
func (o *ownership) needs(st *statement) []string {
	owners := o.ownersOf(o.worksOn(st))
	if st.handover != nil {
		owners = append(owners, o.newOwner(st.handover))
	}
	if domain := st.tree.GetAlterDomainStmt(); domain != nil {
		owners = append(owners, o.domains[relationNamed(domain.GetTypeName())])
	}
	if slices.Contains(owners, "") || len(st.others) > 0 {
		return nil
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

func (o *ownership) ownersOf(tables []relation) (owners []string) {
	for _, table := range tables {
		if owner := o.relations[table]; !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// worksOn lists the tables and views that a statement must own, or fills.
func (o *ownership) worksOn(st *statement) (tables []relation) {
	switch node := st.tree.GetNode().(type) {
	case *pg.Node_CopyStmt:
		table := relationOf(node.CopyStmt.GetRelation())
		for left := len(o.partitioned); st.entered && left > 0 && o.partitioned[table] != (relation{}); left-- {
			table = o.partitioned[table]
		}
		return []relation{table}
	case *pg.Node_InsertStmt:
		if st.filledTable() != "" || node.InsertStmt.GetSelectStmt() == nil {
			return []relation{relationOf(node.InsertStmt.GetRelation())}
		}
	case *pg.Node_RefreshMatViewStmt:
		return []relation{relationOf(node.RefreshMatViewStmt.GetRelation())}
	case *pg.Node_CreateStmt, *pg.Node_ViewStmt, *pg.Node_CreateTableAsStmt:
		for _, parent := range st.tree.GetCreateStmt().GetInhRelations() {
			tables = append(tables, relationOf(parent.GetRangeVar()))
		}
		return append(tables, st.made())
	case *pg.Node_CreateStatsStmt:
		if st.handover != nil {
			return []relation{relationOf(node.CreateStatsStmt.GetRelations()[0].GetRangeVar())}
		}
	case *pg.Node_CreatePolicyStmt:
		return []relation{relationOf(node.CreatePolicyStmt.GetTable())}
	case *pg.Node_IndexStmt:
		return o.reached(node.IndexStmt.GetRelation(), false)
	case *pg.Node_CreateTrigStmt:
		return o.reached(node.CreateTrigStmt.GetRelation(), false)
	case *pg.Node_AlterTableStmt:
		if !st.altersTable(pg.AlterTableType_AT_ChangeOwner) {
			return o.altered(node.AlterTableStmt)
		}
	}
	return nil
}

func (o *ownership) altered(stmt *pg.AlterTableStmt) []relation {
	tables := o.reached(stmt.GetRelation(), true)
	if partition := stmt.GetCmds()[0].GetAlterTableCmd().GetDef().GetPartitionCmd(); partition != nil {
		tables = append(tables[:1], relationOf(partition.GetName()))
	}
	if stmt.GetObjtype() == pg.ObjectType_OBJECT_INDEX {
		for i, index := range tables {
			tables[i] = o.above[index]
		}
	}
	return tables
}

// reached gives a table and, unless it has ONLY, its partitions and perhaps its other descendants.
func (o *ownership) reached(named *pg.RangeVar, heirs bool) []relation {
	tables, seen := []relation{relationOf(named)}, map[relation]bool{}
	for i := 0; i < len(tables) && named.GetInh(); i++ {
		for _, child := range o.children[tables[i]] {
			if !seen[child] && (heirs || o.partitioned[child] == tables[i]) {
				tables, seen[child] = append(tables, child), true
			}
		}
	}
	return tables
}
