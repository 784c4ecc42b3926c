package dynamic

import (
	"encoding/binary"
	"slices"
	"strconv"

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
func (f *Findings) readPlan(nodes []*node, owns func(hash uint64) bool) {
	for _, scan := range nodes {
		relation := nodes[0].child("rtable", scan.number("scan.scanrelid"))
		if relation.word("rtekind") != "0" || scan.is("BITMAPINDEXSCAN") { // the scan above it has the conditions
			continue
		}
		found := Scan{Relation: relation.number("relid")}
		for _, list := range []string{"scan.plan.qual", "indexqualorig", "bitmapqualorig", "recheckqual"} {
			for _, condition := range scan.field(list).nodes {
				if column, hash, ok := equated(scan, condition); ok && owns(hash) {
					found.Confined += " " + strconv.FormatInt(column, 10)
				}
			}
		}
		f.Scans.add(found)
	}
}

// equated reads a condition that compares a column with a constant, under the column's own collation.
func equated(scan, condition *node) (column int64, hash uint64, ok bool) {
	if !condition.is("OPEXPR") || !slices.Contains(equalities, condition.number("opfuncid")) {
		return 0, 0, false
	}
	variable, constant := condition.child("args", 1), condition.child("args", 2)
	if variable.is("CONST") {
		variable, constant = constant, variable
	}
	if variable.is("RELABELTYPE") {
		variable = variable.child("arg", 1)
	}
	if variable.number("varno") == indexVar {
		variable = scan.child("indextlist", variable.number("varattno")).child("expr", 1)
	}
	if !variable.is("VAR") || variable.number("varcollid") != condition.number("inputcollid") {
		return 0, 0, false
	}
	hash, ok = hashOf(constant)
	return variable.number("varattno"), hash, ok
}

func hashOf(constant *node) (hash uint64, ok bool) {
	value, kind := constant.value(), constant.number("consttype")
	if value != nil && (kind == textOID || kind == varcharOID) {
		return topology.HashKey(constant.text()), true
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
