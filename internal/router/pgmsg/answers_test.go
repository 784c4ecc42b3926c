package pgmsg

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnswersKeepEveryRowButOnlyTheFirstNotices(t *testing.T) {
	for _, size := range []int{10, 100_000} {
		var answers Answers
		notice, row := append(Message{Notice}, make([]byte, size)...), Message{DataRow, 0, 0, 0, 6, 0, 0}
		for range 10_000 {
			answers.Take(notice, false)
		}
		require.NotEmpty(t, answers)
		require.Less(t, len(answers)*size, 2<<20)
		require.LessOrEqual(t, len(answers), 1<<10)
		answers.Take(row, false)
		require.Len(t, answers.Rows(), 1)
	}
}
