package admission

import (
	"slices"
	"time"
)

// Waiters stand in heaps of heaps: streams in their flow, flows in their class, classes in their line, and lines in
// their lane. So the best is found in logarithmic time, however many keys, statements and roles there are. Whatever
// stops a waiter stops all of its lane or line at once, or else belongs to a class or flow that holds backends.

// lookahead is how many of a line's classes may find no backend in one dispatch. Most of them would take the same ones.
const lookahead = 3

// way is all that the node's own limits ask of a stream.
type way struct{ joins, mayWrite, brief bool }

// line is the classes of one role and way.
type line struct {
	role *role
	lane *lane
	// classes has those with a flow that is ready, by when they are due.
	classes queue[*class]
	inLane  entry[*line]
	filed   *queue[*line]
	// lacking says that it has found no backend, and none has come for its role since. misses counts those of this dispatch.
	lacking bool
	misses  int
}

// lane has the lines of one way that have a class: the role with the fewest slots first, and then the class that is due first.
type lane struct {
	way
	fresh, lacking queue[*line]
}

// order is the order in which waiters are served.
type order struct {
	lanes []*lane
	// passed has the classes that this dispatch has passed over, and retried counts the lines that it has again found lacking.
	passed  []*class
	retried int
}

func (o *order) lineOf(r *role, w way) *line {
	if i := slices.IndexFunc(r.lines, func(l *line) bool { return l.lane.way == w }); i >= 0 {
		return r.lines[i]
	}
	i := slices.IndexFunc(o.lanes, func(l *lane) bool { return l.way == w })
	if i < 0 {
		i, o.lanes = len(o.lanes), append(o.lanes, &lane{way: w})
	}
	l := &line{role: r, lane: o.lanes[i]}
	l.inLane.value, l.filed, r.lines = l, &l.lane.fresh, append(r.lines, l)
	return l
}

// best returns the first class for which the node is open, or nil. Of the lines that lack a backend it
// offers only the first few, beyond those that may be waiting for an opening.
func (o *order) best(isOpen func(*class) bool, opening int) *class {
	var best *line
	consider := func(lines queue[*line]) {
		if len(lines) > 0 {
			if l := lines.first().value; (best == nil || l.before(best)) && isOpen(l.classes.first().value) {
				best = l
			}
		}
	}
	for _, l := range o.lanes {
		if consider(l.fresh); o.retried < opening+lookahead {
			consider(l.lacking)
		}
	}
	if best == nil {
		return nil
	}
	return best.classes.first().value
}

// before serves transactions that have begun on another shard first.
func (l *line) before(other *line) bool {
	if l.lane.joins != other.lane.joins {
		return l.lane.joins
	}
	return l.inLane.before(&other.inLane)
}

// noteLack says that no backend suits a line's first class, which must then be passed over.
func (o *order) noteLack(l *line) {
	if l.lacking && l.misses == 0 {
		o.retried++
	}
	l.lacking, l.misses = true, l.misses+1
}

// passOver leaves a class out until restore.
func (o *order) passOver(c *class) {
	c.passed, o.passed = true, append(o.passed, c)
	c.file()
}

// restore ends a dispatch.
func (o *order) restore() {
	for _, c := range o.passed {
		c.passed, c.line.misses = false, 0
		c.file()
	}
	o.passed, o.retried = slices.Delete(o.passed, 0, len(o.passed)), 0
}

// supplied says that one of the role's backends has become idle.
func (r *role) supplied() {
	for _, l := range r.lines {
		l.lacking = false
		l.file()
	}
}

// file keeps the class's place true, and those of its role's lines, whose slots may have changed with it.
func (c *class) file() {
	if len(c.ready) > 0 && !c.passed {
		c.line.classes.set(&c.inLine, c.due())
	} else {
		c.line.classes.drop(&c.inLine)
	}
	for _, l := range c.role.lines {
		l.file()
	}
}

func (l *line) file() {
	lines := &l.lane.fresh
	if l.lacking {
		lines = &l.lane.lacking
	}
	stands := len(l.classes) > 0 && l.misses < lookahead
	if !stands || lines != l.filed {
		l.filed.drop(&l.inLane)
	}
	if stands {
		l.filed, l.inLane.rank = lines, l.role.slots
		lines.set(&l.inLane, l.classes.first().at)
	}
}

// due orders classes. It is the birth of the first waiter, put off for browsing and for
// each of the class's streams that has turned slow. The delay is bounded, so none starves.
func (c *class) due() time.Time {
	delay := c.slow
	if !c.mayWrite {
		delay++
	}
	return c.ready.first().at.Add(time.Duration(delay) * slowAfter)
}
