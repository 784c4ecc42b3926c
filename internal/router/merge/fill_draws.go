package merge

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/catalog"
	"zoneproof/internal/pgsql"
)

// drawingDefaultSQL is given a table and a column, as literals.
const drawingDefaultSQL = `SELECT COALESCE(pg_catalog.pg_get_expr(COALESCE(adbin, typdefaultbin), 0), pg_catalog.format('zoneproof.next_identity(%%L, %%L)', %[1]s, attname))
	FROM pg_catalog.pg_attribute JOIN pg_catalog.pg_type t ON t.oid OPERATOR(pg_catalog.=) atttypid
	LEFT JOIN pg_catalog.pg_attrdef ON adrelid OPERATOR(pg_catalog.=) attrelid AND adnum OPERATOR(pg_catalog.=) attnum
	WHERE attrelid OPERATOR(pg_catalog.=) %[1]s::pg_catalog.regclass AND attname OPERATOR(pg_catalog.=) %[2]s`

// onlyDraws is true of a cell that is just a sequence's next value.
func onlyDraws(cell *pg.Node) bool {
	schema, function := lastTwo(cell.GetFuncCall().GetFuncname())
	return function == "nextval" || schema == "zoneproof" && function == "next_identity"
}

// writeDraws writes out a serial's DEFAULT if other rows call nextval for that column, so that all are drawn together, in order.
func (f *filler) writeDraws() error {
	isDefault := func(cell *pg.Node) bool { return cell.GetSetToDefault() != nil }
	for _, name := range f.table.Numbered {
		if name == f.table.Key || !slices.Contains(f.names, name) {
			continue
		}
		cells := f.cells(name)
		if !slices.ContainsFunc(cells, onlyDraws) || !slices.ContainsFunc(cells, isDefault) {
			continue
		}
		sql := fmt.Sprintf(drawingDefaultSQL, pgsql.Literal(pgsql.Qualified(f.table.Schema, f.table.Name)), pgsql.Literal(name))
		pages, err := f.Shards.Run(nil, Statement{SQL: sql}, 0)
		if err != nil || len(pages[0].Rows) == 0 {
			return err
		}
		value, err := f.expression(catalog.Default{SQL: string(valuesIn(pages[0].Rows[0])[0])})
		if err != nil {
			return err
		}
		for _, cell := range cells {
			if isDefault(cell) && onlyDraws(value) {
				cell.Node = value.GetNode()
			}
		}
	}
	drawsWithin := func(cell *pg.Node) bool {
		return !onlyDraws(cell) && slices.ContainsFunc(find[*pg.Node](cell), onlyDraws)
	}
	if slices.ContainsFunc(f.source.GetValuesLists(), func(row *pg.Node) bool { return slices.ContainsFunc(row.GetList().GetItems(), drawsWithin) }) {
		return nil // a later step makes those calls
	}
	return f.writeSharedDraws()
}
