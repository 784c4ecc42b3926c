package tree

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Each shard has its own OIDs for users' objects. PostgreSQL has a node for each conversion, even one that nobody wrote,
// so a number can become an OID, and an OID a number, only at the nodes that this file looks at.

// These are PostgreSQL's OIDs of types.
const smallintOID, integerOID, bigintOID, numericOID, oidOID, oidArrayOID = 21, 23, 20, 1700, 26, 1028

// These are those of its casts between integers and OIDs that are functions, and of that from text to regclass, which takes only names.
const fromSmallintOID, fromBigintOID, toBigintOID, fromNameOID = 313, 1287, 1288, 1079

const firstUserOID = 16384

var (
	// objectTypes are regclass and the like.
	objectTypes = []int64{24, 2202, 2203, 2204, 2205, 2206, 3734, 3769, 4089, 4096, 4191}
	// typeFields has the names under which the kinds of expression give their type.
	typeFields = []string{
		"consttype", "vartype", "paramtype", "resulttype", "funcresulttype", "opresulttype", "casetype", "coalescetype", "minmaxtype", "refrestype",
		"typeId", "aggtype", "wintype",
	}
)

// hasType is false of an expression whose kind gives none.
func (n *Node) hasType(types ...int64) bool {
	if n.Is("SUBLINK") {
		return n.Child("subselect", 1).Child("targetList", 1).Child("expr", 1).hasType(types...) && n.Word("subLinkType") == scalarSubquery
	}
	return slices.ContainsFunc(typeFields, func(name string) bool { return slices.Contains(types, n.Number(name)) })
}

const scalarSubquery = "4"

// IsNumberOfObject is true of a value of type oid, and of a cast from a regclass or the like to an integer.
func (n *Node) IsNumberOfObject() bool {
	return !n.Is("SUBLINK") && n.hasType(oidOID, oidArrayOID) || n.Number("funcid") == toBigintOID ||
		n.Is("RELABELTYPE") && n.hasType(integerOID) && n.Child("arg", 1).hasType(objectTypes...)
}

// NoConversions is what catalog.ConversionsSQL gives if it finds none.
const NoConversions = "{}"

type definition struct{ Name, Object, Tree string }

// KeepingNumbers takes two results of catalog.ConversionsSQL, from one shard. It names the definitions
// in the first that take a number for an OID, or the reverse, unless the second has them too.
func KeepingNumbers(document, excused string) (names []string, _ error) {
	var stored, old struct {
		Domains []int64
		Trees   []definition
	}
	if err := errors.Join(json.Unmarshal([]byte(document), &stored), json.Unmarshal([]byte(excused), &old)); err != nil {
		return nil, fmt.Errorf("decode the schema's expressions: %w", err)
	}
	own := oidTypes(slices.Concat(objectTypes, stored.Domains, []int64{oidOID}))
	for _, d := range stored.Trees {
		if slices.ContainsFunc(old.Trees, func(o definition) bool { return o.Object == d.Object && o.Tree == d.Tree }) {
			continue
		}
		if nodes, ok := Parse(d.Tree); !ok || slices.ContainsFunc(nodes, own.keepsNumber) {
			names = append(names, d.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}

// oidTypes are those whose values are the shard's own OIDs. The cast of an array has a node for that of an element.
type oidTypes []int64

func (own oidTypes) keepsNumber(n *Node) bool {
	gives, arg, function := n.hasType(own...), n.Child("arg", 1), n.Number("funcid")
	switch n.Kind {
	case "CONST": // one of another such type is spelled as a name
		return n.hasType(oidOID, oidArrayOID) && !n.isBuiltInOID()
	case "RELABELTYPE":
		return gives != arg.hasType(own...) && !arg.isBuiltInOID()
	case "COERCEVIAIO":
		return gives && arg.spellsNumber() || arg.hasType(oidOID)
	case "FUNCEXPR":
		arg = n.Child("args", 1)
		switch function {
		case fromSmallintOID, fromBigintOID:
			return gives && !arg.isBuiltInOID()
		case toBigintOID:
			return true
		}
		return gives && function != fromNameOID && function < firstUserOID && n.Child("args", 2) == nil && arg.spellsNumber()
	}
	return false
}

// isBuiltInOID is true of a null, and of a constant that every shard takes for the same object. The first that follows those is often compared with.
func (n *Node) isBuiltInOID() bool {
	value := n.Value()
	return n.Is("CONST") && (value == nil || n.Word("constbyval") == "true" && binary.NativeEndian.Uint64(value) <= firstUserOID)
}

// spellsNumber is true of text that was cast from a number, or written as a large one. The input functions of objects take both.
func (n *Node) spellsNumber() bool {
	cast := n.Is("RELABELTYPE") || n.Is("COERCEVIAIO")
	switch text := n.Text(); {
	case cast && (n.Child("arg", 1).hasType(smallintOID, integerOID, bigintOID, numericOID) || n.Child("arg", 1).spellsNumber()):
		return true
	case n.Word("constbyval") != "false":
		return false
	case n.Word("constlen") != "-1": // a name or a cstring
		text = n.Value()
		fallthrough
	default:
		number, err := strconv.ParseUint(strings.TrimRight(string(text), "\x00"), 10, 32)
		return err == nil && number > firstUserOID
	}
}
