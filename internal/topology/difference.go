package topology

import (
	"errors"
	"slices"
)

// Difference turns one version into another. Its size is that of the change, not of the cluster.
type Difference struct {
	// Rest is the later version with its three long lists emptied.
	Rest     Topology       `json:"rest"`
	Shards   Edits[Shard]   `json:"shards"`
	Routers  Edits[Router]  `json:"routers"`
	Machines Edits[Machine] `json:"machines"`
	// Digest is the later version's.
	Digest string `json:"digest"`
}

// Edits spell out a list as runs of an earlier one, and new entries.
type Edits[T comparable] []Edit[T]

// Edit appends the earlier list's entries from From to before To, and then New, if it is set.
type Edit[T comparable] struct {
	From int `json:"from,omitempty"`
	To   int `json:"to,omitempty"`
	New  *T  `json:"new,omitempty"`
}

var errMisfit = errors.New("the difference does not fit the topology in use")

// Since returns the difference from an earlier version.
func (t *Topology) Since(earlier *Topology) *Difference {
	d := &Difference{
		Rest: *t, Digest: t.Digest(),
		Shards: edits(earlier.Shards, t.Shards), Routers: edits(earlier.Routers, t.Routers), Machines: edits(earlier.Machines, t.Machines),
	}
	d.Rest.Shards, d.Rest.Routers, d.Rest.Machines = t.Shards[:0:0], t.Routers[:0:0], t.Machines[:0:0]
	return d
}

// Apply returns the later version, which the caller must still validate.
func (d *Difference) Apply(earlier *Topology) (*Topology, error) {
	t := d.Rest
	if !d.Shards.apply(&t.Shards, earlier.Shards) || !d.Routers.apply(&t.Routers, earlier.Routers) ||
		!d.Machines.apply(&t.Machines, earlier.Machines) || t.Digest() != d.Digest {
		return nil, errMisfit
	}
	return &t, nil
}

// edits only moves forward in the earlier list, which lets apply bound its result.
func edits[T comparable](earlier, later []T) Edits[T] {
	places := make(map[T]int, len(earlier))
	for i, entry := range earlier {
		places[entry] = i
	}
	var all Edits[T]
	var run Edit[T]
	for _, entry := range later {
		switch at, found := places[entry]; {
		case !found || at < run.To:
			run.New = &entry
			all, run = append(all, run), Edit[T]{From: run.To, To: run.To}
		case at == run.To:
			run.To++
		default:
			all, run = append(all, run), Edit[T]{From: at, To: at + 1}
		}
	}
	return append(all, run)
}

func (e Edits[T]) apply(list *[]T, earlier []T) bool {
	*list = slices.Clip(*list)
	passed := 0
	for _, edit := range e {
		if edit.From < passed || edit.To < edit.From || edit.To > len(earlier) {
			return false
		}
		*list, passed = append(*list, earlier[edit.From:edit.To]...), edit.To
		if edit.New != nil {
			*list = append(*list, *edit.New)
		}
	}
	return true
}
