package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Rising has a value of a sequence for each of a statement's rows, in their order.
type Rising []Cycle

// Cycle gives so many Rows the Values in turn, and adds Step to them each time round.
type Cycle struct {
	Values []int64
	Step   int64
	Rows   int
}

// InOrder compares the values of a sequence by which of them it gives first.
func InOrder(step int64) func(a, b int64) int {
	return func(a, b int64) int { return cmp.Compare(step, 0) * cmp.Compare(a, b) }
}

// MergeBlocks sorts the values of some blocks, and keeps so many. Each block has size values, a step apart, from one of the firsts on.
func MergeBlocks(firsts []int64, step int64, size, rows int) (merged Rising) {
	origin := slices.MinFunc(firsts, InOrder(step))
	var edges []int64 // in steps from the origin
	for _, first := range firsts {
		edges = append(edges, (first-origin)/step, (first-origin)/step+int64(size))
	}
	edges = slices.Compact(slices.Sorted(slices.Values(edges)))
	for i, edge := range edges[:len(edges)-1] {
		c := Cycle{Step: step}
		for _, first := range firsts {
			if used := edge - (first-origin)/step; 0 <= used && used < int64(size) {
				c.Values = append(c.Values, first+used*step)
			}
		}
		slices.SortFunc(c.Values, InOrder(step))
		if c.Rows = min(len(c.Values)*int(edges[i+1]-edge), rows); c.Rows > 0 {
			merged, rows = append(merged, c), rows-c.Rows
		}
	}
	return merged
}

// At returns the value of a row, counted from zero.
func (r Rising) At(row int) int64 {
	for row >= r[0].Rows {
		row, r = row-r[0].Rows, r[1:]
	}
	return r[0].Values[row%len(r[0].Values)] + int64(row/len(r[0].Values))*r[0].Step
}

// sql returns an expression for the value of a row, which another expression counts from one.
func (r Rising) sql(row string) string {
	var text strings.Builder
	before := 0
	for _, c := range r {
		fmt.Fprintf(&text, ` WHEN %[1]s OPERATOR(pg_catalog.<=) %[2]d THEN ('{%[3]s}'::pg_catalog.int8[])[%[4]s OPERATOR(pg_catalog.%%) %[5]d OPERATOR(pg_catalog.+) 1]
			OPERATOR(pg_catalog.+) (%[4]s OPERATOR(pg_catalog./) %[5]d OPERATOR(pg_catalog.*) (%[6]d))`,
			row, before+c.Rows, strings.ReplaceAll(strings.Trim(fmt.Sprint(c.Values), "[]"), " ", ","),
			fmt.Sprintf("(%s OPERATOR(pg_catalog.-) %d)", row, before+1), len(c.Values), c.Step)
		before += c.Rows
	}
	return "CASE" + text.String() + " END"
}
