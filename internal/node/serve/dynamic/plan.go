package dynamic

import (
	"encoding/binary"
	"slices"
	"strconv"

	"zoneproof/internal/sql/tree"
	"zoneproof/internal/topology"
)

// PostgreSQL plans a dynamic statement for the values of its parameters, and passes them along its joins. A scan whose
// own conditions compare the key with one of this shard's finds all the rows that it would in the whole cluster.

// The functions behind = of integers, text and uuid, and the types of their constants.
var equalities = []int64{63, 65, 158, 159, 467, 474, 852, 1850, 1856, 67, 2956}

const (
	int8OID, int2OID, int4OID, textOID, varcharOID, uuidOID = 20, 21, 23, 25, 1043, 2950
	// indexVar stands for the table in the conditions of a scan that reads only an index.
	indexVar = -3
)

// readPlan takes the nodes of a plan, and the hashes that the shard owns.
func (f *Findings) readPlan(nodes []*tree.Node, owns func(hash uint64) bool) {
	for _, scan := range nodes {
		relation := nodes[0].Child("rtable", scan.Number("scan.scanrelid"))
		if relation.Word("rtekind") != "0" || scan.Is("BITMAPINDEXSCAN") { // the scan above it has the conditions
			continue
		}
		found := Scan{Relation: relation.Number("relid")}
		for _, list := range []string{"scan.plan.qual", "indexqualorig", "bitmapqualorig", "recheckqual"} {
			for _, condition := range scan.Field(list).Nodes {
				if column, hash, ok := equated(scan, condition); ok && owns(hash) {
					found.Confined += " " + strconv.FormatInt(column, 10)
				}
			}
		}
		f.Scans.add(found)
	}
}

// equated reads a condition that compares a column with a constant, under the column's own collation.
func equated(scan, condition *tree.Node) (column int64, hash uint64, ok bool) {
	if !condition.Is("OPEXPR") || !slices.Contains(equalities, condition.Number("opfuncid")) {
		return 0, 0, false
	}
	variable, constant := condition.Child("args", 1), condition.Child("args", 2)
	if variable.Is("CONST") {
		variable, constant = constant, variable
	}
	if variable.Is("RELABELTYPE") {
		variable = variable.Child("arg", 1)
	}
	if variable.Number("varno") == indexVar {
		variable = scan.Child("indextlist", variable.Number("varattno")).Child("expr", 1)
	}
	if !variable.Is("VAR") || variable.Number("varcollid") != condition.Number("inputcollid") {
		return 0, 0, false
	}
	hash, ok = hashOf(constant)
	return variable.Number("varattno"), hash, ok
}

func hashOf(constant *tree.Node) (hash uint64, ok bool) {
	value, kind := constant.Value(), constant.Number("consttype")
	if value != nil && (kind == textOID || kind == varcharOID) {
		return topology.HashKey(constant.Text()), true
	}
	if len(value) < datumBytes {
		return 0, false
	}
	switch kind {
	case int2OID:
		return topology.HashInteger(int64(int16(binary.NativeEndian.Uint64(value)))), true
	case int4OID:
		return topology.HashInteger(int64(int32(binary.NativeEndian.Uint64(value)))), true
	case int8OID:
		return topology.HashInteger(int64(binary.NativeEndian.Uint64(value))), true
	case uuidOID:
		return topology.HashKey(value), true
	}
	return 0, false
}
