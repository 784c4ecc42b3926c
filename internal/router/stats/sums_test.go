package stats

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestShardsRowsAddUp(t *testing.T) {
	total := sums{}
	total.add([]row{{"key": "a", "calls": 2.0, "min_time": 5.0, "max_time": 7.0, "last": nil}, {"key": "b", "calls": 1.0}})
	total.add([]row{{"key": "a", "calls": 3.0, "min_time": 4.0, "max_time": 6.0, "last": "2026-02-01"}})
	total.add([]row{{"key": "a", "calls": nil, "last": "2026-01-01"}})
	assert.Equal(t, sums{
		"a": {"key": "a", "calls": 5.0, "min_time": 4.0, "max_time": 7.0, "last": "2026-02-01"},
		"b": {"key": "b", "calls": 1.0},
	}, total)
}
