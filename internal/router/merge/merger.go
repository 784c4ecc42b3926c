package merge

import "slices"

const (
	// firstPageRows is small, since nothing is known yet of the rows' size.
	firstPageRows = 512
	// Later pages have about pageBytes, or less if all shards' together would pass allPagesBytes.
	pageBytes     = 512 << 10
	allPagesBytes = 16 << 20
	// minOffer is how many rows a source offers that gave few the last time.
	minOffer = 16
)

// source is one shard's result, or one part's.
type source struct {
	shard int
	rows  []row
	more  bool
	// offer is how many of its rows PostgreSQL would sort in the next round.
	offer int
}

// merger interleaves sorted results. In each round it sorts the first rows of
// every source together, and gives those up to where one source's offer ends.
type merger struct {
	run     *run
	width   int
	order   *order
	sources []*source
	// last is the row that it took last, if there is one.
	last []row
	// out is what the last round gave.
	out []row
	// count and bytes are of the rows that the last fetch gave.
	count, bytes int
	// oneGroup says that all rows are here, and that their order doesn't matter.
	oneGroup bool
}

func (r *run) newMerger(st *step, pages []Page) *merger {
	m := &merger{run: r, width: st.width, order: st.order}
	for _, page := range pages {
		m.add(page)
	}
	return m
}

func (m *merger) add(page Page) {
	s := &source{shard: page.Shard, offer: unlimited}
	m.sources = append(m.sources, s)
	m.extend(s, page)
}

func (m *merger) extend(s *source, page Page) {
	kept := len(s.rows)
	s.rows, s.more = appendRows(slices.Grow(s.rows, len(page.Rows)), page.Rows, m.width), page.More
	m.count, m.bytes = m.count+len(page.Rows), m.bytes+sizeOf(s.rows[kept:])
}

func (m *merger) pageRows() int {
	return max(1, min(pageBytes, allPagesBytes/len(m.sources))*m.count/max(m.bytes, 1))
}

// fetch asks for a page of each source that has fewer rows than some.
func (m *merger) fetch(fewerThan int) error {
	var shards []int
	var low []*source
	for _, s := range m.sources {
		if s.more && len(s.rows) < fewerThan {
			shards, low = append(shards, s.shard), append(low, s)
		}
	}
	pages, err := m.run.Shards.Fetch(shards, m.pageRows())
	if slices.ContainsFunc(pages, func(p Page) bool { return len(p.Rows) > 0 }) {
		m.count, m.bytes = 0, 0
	}
	for i, page := range pages {
		m.extend(low[i], page)
	}
	return err
}

// takeAsOneGroup spares the sorting of rows that all fit in some bytes.
func (m *merger) takeAsOneGroup(bytes int) error {
	for held := m.bytes; slices.ContainsFunc(m.sources, func(s *source) bool { return s.more }); held += m.bytes {
		if held > bytes {
			return nil
		}
		if err := m.fetch(unlimited); err != nil {
			return err
		}
	}
	m.oneGroup = true
	return nil
}

func (m *merger) next() (rows []row, err error) {
	for len(rows) == 0 {
		if slices.ContainsFunc(m.sources, func(s *source) bool { return s.more && len(s.rows) == 0 }) {
			if err := m.fetch(m.pageRows()/2 + 1); err != nil {
				return nil, err
			}
		}
		m.sources = slices.DeleteFunc(m.sources, func(s *source) bool { return len(s.rows) == 0 })
		switch {
		case len(m.sources) == 0:
			return nil, nil
		case m.order == nil || m.oneGroup || len(m.sources) == 1 && m.order.peers == 0:
			return m.takeAll(), nil
		}
		if rows, err = m.round(); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func (m *merger) takeAll() (rows []row) {
	for _, s := range m.sources {
		rows, s.rows = append(rows, s.rows...), nil
	}
	for i := range rows {
		rows[i].peer = m.oneGroup
	}
	return rows
}

func (m *merger) round() ([]row, error) {
	offers := [][]row{m.last}
	for _, s := range m.sources {
		offered := len(s.rows)
		if s.offer = min(s.offer, max(m.pageRows(), minOffer)); m.order.comparers == nil {
			offered = min(offered, s.offer)
		}
		offers = append(offers, s.rows[:offered])
	}
	picks, err := m.order.interleave(m.run.Shards, offers)
	if err != nil {
		return nil, err
	}
	taken := make([]int, len(offers))
	var latest row
	m.out = m.out[:0]
	for i, peer := range picks {
		if i == 0 {
			continue
		}
		latest = offers[i][taken[i]]
		if latest.peer = peer; !peer || !m.order.distinct {
			m.out = append(m.out, latest)
		}
		s := m.sources[i-1]
		if taken[i]++; taken[i] == len(offers[i]) && (s.more || taken[i] < len(s.rows)) {
			break
		}
	}
	m.last = []row{latest}
	for i, s := range m.sources {
		s.rows, s.offer = s.rows[taken[i+1]:], max(minOffer, 8*taken[i+1], s.offer-s.offer/8)
	}
	return m.out, nil
}
