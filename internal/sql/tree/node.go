// Package tree reads the analyzed expressions and plans that PostgreSQL prints.
package tree

import (
	"iter"
	"strconv"
)

// Node is one of a tree that PostgreSQL has printed. Its methods take nil for a node with no fields.
type Node struct {
	Kind   string
	Fields []Field
}

// Field has the words and the nodes of a value, without the brackets of its lists.
type Field struct {
	Name  string
	Words []string
	Nodes []*Node
}

// tokens splits a tree as PostgreSQL's own reader does, but drops the brackets of lists. The start of a node keeps its brace.
func tokens(tree string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := 0; end < len(tree); end++ {
			start := end
			for ; end < len(tree) && !parts(tree[end]); end++ {
				if tree[end] == '\\' && end+1 < len(tree) {
					end++
				}
			}
			if end > start && !yield(tree[start:end]) || end < len(tree) && tree[end] == '}' && !yield("}") {
				return
			}
		}
	}
}

func parts(c byte) bool { return c == ' ' || c == '\n' || c == '(' || c == ')' || c == '}' }

// Parse returns all of a tree's nodes, each before its children. It fails if the braces don't match, as they may
// not once PostgreSQL has broken a line within a long word. A user's name can pass for a field, but only of the node that holds it.
func Parse(tree string) (all []*Node, ok bool) {
	open := []*Node{{Fields: make([]Field, 1)}}
	for token := range tokens(tree) {
		n := open[len(open)-1]
		switch last := &n.Fields[len(n.Fields)-1]; {
		case token[0] == '{':
			child := &Node{Kind: token[1:], Fields: make([]Field, 1, 8)}
			last.Nodes, open, all = append(last.Nodes, child), append(open, child), append(all, child)
		case token == "}" && len(open) == 1:
			return nil, false
		case token == "}":
			open = open[:len(open)-1]
		case token[0] == ':':
			n.Fields = append(n.Fields, Field{Name: token[1:]})
		default:
			last.Words = append(last.Words, token)
		}
	}
	return all, len(open) == 1
}

// Is compares its kind.
func (n *Node) Is(kind string) bool { return n != nil && n.Kind == kind }

// Field is empty if there is none of that name.
func (n *Node) Field(name string) Field {
	for i := 0; n != nil && i < len(n.Fields); i++ {
		if n.Fields[i].Name == name {
			return n.Fields[i]
		}
	}
	return Field{}
}

// Word is a field's first.
func (n *Node) Word(name string) string {
	if words := n.Field(name).Words; len(words) > 0 {
		return words[0]
	}
	return ""
}

// Number is zero for a field that holds none.
func (n *Node) Number(name string) int64 { return Number(n.Word(name)) }

// Child counts from 1, as PostgreSQL does. It is nil past the end.
func (n *Node) Child(name string, place int64) *Node {
	if nodes := n.Field(name).Nodes; 0 < place && place <= int64(len(nodes)) {
		return nodes[place-1]
	}
	return nil
}

// Value returns a constant's bytes, which are printed as its length, "[", a number for each, and "]". It is nil for anything else.
func (n *Node) Value() (value []byte) {
	if words := n.Field("constvalue").Words; n.Is("CONST") && len(words) > 3 {
		for _, word := range words[2 : len(words)-1] {
			value = append(value, byte(Number(word)))
		}
	}
	return value
}

// Text returns a constant's, without the length that precedes it.
func (n *Node) Text() []byte {
	const lengthBytes = 4
	value := n.Value()
	return value[min(lengthBytes, len(value)):]
}

// Number is zero for a word that is none.
func Number(word string) int64 {
	if word == "" || word[len(word)-1] < '0' || word[len(word)-1] > '9' { // which spares most words an error
		return 0
	}
	n, _ := strconv.ParseInt(word, 10, 64)
	return n
}
