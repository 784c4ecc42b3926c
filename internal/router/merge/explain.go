package merge

import (
	"fmt"
	"slices"
	"strings"

	"zoneproof/internal/pgsql"
)

// Route says in words which shards run a statement. With none, any may.
func Route(shards []int, all int) string {
	switch {
	case len(shards) == 0:
		return "any shard"
	case len(shards) == 1:
		return fmt.Sprint("shard ", shards[0])
	case len(shards) == all:
		return fmt.Sprintf("all %d shards", all)
	}
	return "shards " + strings.ReplaceAll(strings.Trim(fmt.Sprint(shards), "[]"), " ", ", ")
}

// explain lists the steps in the order in which they run, each with its shards' plans.
// Only the format text has room for more than the plans.
func (r *run) explain(q *Query) (stream, error) {
	e := explainer{run: r, prefix: q.explain}
	e.say("Route: merged by the router")
	err := e.step(q.root)
	return streamOf(e.rows), err
}

type explainer struct {
	*run
	prefix string
	steps  []*step
	rows   []row
}

func (e *explainer) say(format string, args ...any) {
	if line := fmt.Sprintf(format, args...); e.Plan.Explain.Text {
		e.rows = append(e.rows, row{values: pgsql.AppendValue(nil, []byte(line))})
	}
}

func (e *explainer) step(st *step) error {
	notes := []string{""}
	for _, in := range st.inputs {
		if !slices.Contains(e.steps, in.step) {
			if err := e.step(in.step); err != nil {
				return err
			}
		}
		notes = append(notes, fmt.Sprint("with the rows of step ", 1+slices.Index(e.steps, in.step)))
	}
	shardsOf := e.shardsOf
	if e.Plan.Explain.Analyze {
		shardsOf = e.shardsWithKeys
	}
	shards, err := shardsOf(st)
	if err != nil {
		return err
	}
	route := Route(shards, e.Owners.Shards())
	if st.keys != nil {
		route = fmt.Sprint("the shards of the keys from step ", 1+slices.Index(e.steps, st.keys.input.step))
	}
	if st.order != nil && len(shards) > 1 {
		notes = append(notes, "merged in order")
	}
	e.steps = append(e.steps, st)
	e.say("Step %d: %s%s", len(e.steps), route, strings.Join(notes, ", "))
	if st.keys != nil && len(shards) == 0 {
		return nil
	}
	w, err := e.window(st.bounds)
	if err != nil {
		return err
	}
	statement := Statement{SQL: e.prefix + st.sql, Params: make([][]byte, st.paramCount()), Formats: e.Formats}
	if e.Plan.Explain.Analyze {
		if statement.Params, err = e.inputsOf(st); err != nil {
			return err
		}
	}
	if st.bounds != nil {
		statement.Params = append(statement.Params, w.fromStart().params()...)
	}
	pages, err := e.Shards.Run(shards, statement, 0)
	for _, page := range pages {
		if len(shards) > 1 || st.keys != nil {
			e.say("Shard %d:", page.Shard)
		}
		e.rows = appendRows(e.rows, page.Rows, 1)
	}
	return err
}
