package dynamic

import (
	"encoding/binary"
	"slices"
	"strings"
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
func (f *Findings) readQuery(nodes []*node) {
	for _, n := range nodes {
		switch n.kind {
		case "QUERY":
			if command := n.child("utilityStmt", 1); command != nil {
				f.Commands.add(command.kind)
			}
		case "RTEPERMISSIONINFO":
			f.readUse(n)
		case "VARIABLESETSTMT":
			f.Settings.add(Setting{strings.ToLower(n.word("name")), slices.Contains(resets, n.number("kind"))})
		case "VARIABLESHOWSTMT":
			f.Shown.add(strings.ToLower(n.word("name")))
		case "SQLVALUEFUNCTION":
			f.Clock = f.Clock || n.number("op") <= lastClockKeyword
		case "COERCEVIAIO":
			f.Made.add(n.number("resulttype"))
		case "JSONRETURNING":
			f.Made.add(n.number("typid"))
		case "TABLEFUNC":
			for _, word := range n.field("coltypes").words {
				f.Made.add(number(word))
			}
		case "CONST":
			if value := n.value(); n.number("consttype") == regclassOID && len(value) == datumBytes {
				f.Objects.add(uint32(binary.NativeEndian.Uint64(value)))
			}
		case "FUNCEXPR":
			if n.number("funcid") == setConfigOID {
				f.Settings.add(Setting{Name: strings.ToLower(string(n.child("args", 1).text()))})
			}
		}
		f.readObjects(n)
		f.Numbers = f.Numbers || n.isNumberOfObject()
	}
}

// readConstants is for a statement with a string such as 'now', which is one of them by the time that a tree shows it.
func (f *Findings) readConstants(nodes []*node) {
	for _, n := range nodes {
		if n.kind == "CONST" && n.word("constisnull") != "true" {
			f.Made.add(n.number("consttype"))
		}
	}
}

func (f *Findings) readUse(n *node) {
	relation := n.number("relid")
	f.Uses.add(Use{relation, n.number("requiredPerms")})
	for _, word := range n.field("selectedCols").words {
		if column := number(word) - columnOffset; column >= 0 && relation < firstUserOID {
			f.Columns.add(Column{relation, column})
		}
	}
}

// readObjects takes any large number for an OID, so that no kind of node can hide one.
func (f *Findings) readObjects(n *node) {
	for _, field := range n.fields {
		name := field.name
		if strings.HasSuffix(name, "location") || strings.Contains(name, "typmod") || strings.HasPrefix(name, "list_") ||
			name == "stmt_len" || name == "constvalue" || name == "queryId" {
			continue
		}
		calls := strings.HasSuffix(name, "funcid") || strings.HasSuffix(name, "fnoid")
		for _, word := range field.words {
			if oid := uint32(number(word)); (calls || oid >= firstUserOID) && word[0] != '-' {
				f.Objects.add(oid)
			}
		}
	}
}
