package dynamic

import (
	"encoding/binary"
	"slices"
	"strings"

	"zoneproof/internal/sql/tree"
)

// These are PostgreSQL's, and stay the same within a major release.
const (
	firstUserOID = 16384
	setConfigOID = 2078
	regclassOID  = 2205
	// These bound the functions that take a transaction's advisory lock.
	firstLockOID, lastLockOID = 3089, 3096
	// datumBytes are printed for an integer of any size.
	datumBytes = 8
	// A set of columns counts from that of the last system column.
	columnOffset = 7
	// lastClockKeyword is LOCALTIMESTAMP(n). The later ones give names.
	lastClockKeyword = 8
)

// setvalOIDs are those of its two forms.
var setvalOIDs = []uint32{1576, 1765}

// resets are the kinds of SET that go back to a default: TO DEFAULT, RESET and RESET ALL.
var resets = []int64{1, 4, 5}

// readQuery takes the nodes of a statement whose views, policies and defaults have been written out.
func (f *Findings) readQuery(nodes []*tree.Node) {
	for _, n := range nodes {
		switch n.Kind {
		case "QUERY":
			if command := n.Child("utilityStmt", 1); command != nil {
				f.Commands.add(command.Kind)
			}
		case "RTEPERMISSIONINFO":
			f.readUse(n)
		case "VARIABLESETSTMT":
			f.Settings.add(Setting{strings.ToLower(n.Word("name")), slices.Contains(resets, n.Number("kind"))})
		case "VARIABLESHOWSTMT":
			f.Shown.add(strings.ToLower(n.Word("name")))
		case "SQLVALUEFUNCTION":
			f.Clock = f.Clock || n.Number("op") <= lastClockKeyword
		case "COERCEVIAIO":
			f.Made.add(n.Number("resulttype"))
		case "JSONRETURNING":
			f.Made.add(n.Number("typid"))
		case "TABLEFUNC":
			for _, word := range n.Field("coltypes").Words {
				f.Made.add(tree.Number(word))
			}
		case "CONST":
			if value := n.Value(); n.Number("consttype") == regclassOID && len(value) == datumBytes {
				f.Objects.add(uint32(binary.NativeEndian.Uint64(value)))
			}
		case "FUNCEXPR":
			if n.Number("funcid") == setConfigOID {
				f.Settings.add(Setting{Name: strings.ToLower(string(n.Child("args", 1).Text()))})
			}
		}
		f.readObjects(n)
		f.Numbers = f.Numbers || n.IsNumberOfObject()
	}
}

// readConstants is for a statement with a string such as 'now', which is one of them by the time that a tree shows it.
func (f *Findings) readConstants(nodes []*tree.Node) {
	for _, n := range nodes {
		if n.Kind == "CONST" && n.Word("constisnull") != "true" {
			f.Made.add(n.Number("consttype"))
		}
	}
}

func (f *Findings) readUse(n *tree.Node) {
	relation := n.Number("relid")
	f.Uses.add(Use{relation, n.Number("requiredPerms")})
	for _, word := range n.Field("selectedCols").Words {
		if column := tree.Number(word) - columnOffset; column >= 0 && relation < firstUserOID {
			f.Columns.add(Column{relation, column})
		}
	}
}

// readObjects takes any large number for an OID, so that no kind of node can hide one.
func (f *Findings) readObjects(n *tree.Node) {
	for _, field := range n.Fields {
		name := field.Name
		if strings.HasSuffix(name, "location") || strings.Contains(name, "typmod") || strings.HasPrefix(name, "list_") ||
			name == "stmt_len" || name == "constvalue" || name == "queryId" {
			continue
		}
		calls := strings.HasSuffix(name, "funcid") || strings.HasSuffix(name, "fnoid")
		for _, word := range field.Words {
			if oid := uint32(tree.Number(word)); (calls || oid >= firstUserOID) && word[0] != '-' {
				f.Objects.add(oid)
			}
		}
	}
}
