package ledger

import "slices"

// ChunkPages is how many pages' values are kept together. It divides the length of a full file.
const ChunkPages = 128

// column has a value for each page of a relation. Those that were never set are zero.
type column[T any] []chunk[T]

// chunk is copied before a change if a snapshot shares it, so that saving a ledger holds up no commit.
type chunk[T any] struct {
	values []T
	shared bool
}

func columnOf[T any](chunks [][]T) (c column[T]) {
	for _, values := range chunks {
		c = append(c, chunk[T]{values: values})
	}
	return c
}

// from returns the values of the chunk that begins with a block.
func (c column[T]) from(first uint32) []T {
	if index := int(first / ChunkPages); index < len(c) {
		return c[index].values
	}
	return nil
}

func (c column[T]) get(block uint32) (value T) {
	if values := c.from(block - block%ChunkPages); int(block%ChunkPages) < len(values) {
		return values[block%ChunkPages]
	}
	return value
}

func (c *column[T]) set(block uint32, value T) {
	index, at := int(block/ChunkPages), int(block%ChunkPages)
	*c = append(*c, make(column[T], max(index+1-len(*c), 0))...)
	part := &(*c)[index]
	if part.shared {
		*part = chunk[T]{values: slices.Clone(part.values)}
	}
	part.values = append(part.values, make([]T, max(at+1-len(part.values), 0))...)
	part.values[at] = value
}

// length is one more than the last block with a value, or a little more.
func (c column[T]) length() uint32 {
	if len(c) == 0 {
		return 0
	}
	return uint32((len(c)-1)*ChunkPages + len(c[len(c)-1].values))
}

func (c *column[T]) truncate(pages uint32) {
	if pages < c.length() {
		*c = (*c)[:pages/ChunkPages+1]
		last := &(*c)[pages/ChunkPages]
		last.values = last.values[:min(len(last.values), int(pages%ChunkPages))]
	}
}

// share returns what no later change will touch.
func (c column[T]) share() [][]T {
	chunks := make([][]T, len(c))
	for i := range c {
		chunks[i], c[i].shared = c[i].values, true
	}
	return chunks
}
