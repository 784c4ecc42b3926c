package stats

import (
	"context"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/router/activity"
	"zoneproof/internal/wire"
)

// row is one node's part of a view's row. Parts with the same "key" belong together.
type row map[string]any

func (r row) text(column string) string {
	text, _ := r[column].(string)
	return text
}

func (r row) number(column string) float64 {
	number, _ := r[column].(float64)
	return number
}

// sums has a view's rows by their key.
type sums map[string]row

// add sums each number but the extremes, and keeps the latest of each time.
func (s sums) add(parts []row) {
	for _, part := range parts {
		sum := s[part.text("key")]
		if sum == nil {
			s[part.text("key")] = part
			continue
		}
		for column, value := range part {
			switch number, isNumber := value.(float64); {
			case sum[column] == nil:
				sum[column] = value
			case !isNumber && value != nil && part.text(column) > sum.text(column):
				sum[column] = value
			case !isNumber:
			case strings.HasPrefix(column, "min_"):
				sum[column] = min(sum.number(column), number)
			case strings.HasPrefix(column, "max_"):
				sum[column] = max(sum.number(column), number)
			default:
				sum[column] = sum.number(column) + number
			}
		}
	}
}

// statements adds up those with the same role and text, on primaries and replicas.
func (a *Asker) statements(ctx context.Context) []row {
	total, silent := fromSeats(ctx, a.Fleet, wire.Statements)
	a.warn(silent, "whose statements are not counted")
	rows := append([]row{}, slices.Collect(maps.Values(total))...)
	for _, r := range rows {
		calls := max(r.number("calls"), 1)
		mean := r.number("total_exec_time") / calls
		r["mean_exec_time"], r["stddev_exec_time"] = mean, math.Sqrt(max(r.number("squares")/calls-mean*mean, 0))
		r["mean_plan_time"], r["stddev_plan_time"] = r.number("total_plan_time")/max(r.number("plans"), 1), nil
		r["queryid"] = queryID(r.text("query"))
		delete(r, "key") // it has the text
		if !a.Viewer.Commands(r.text("usename")) {
			r["query"], r["queryid"] = activity.Hidden, nil
		}
	}
	return rows
}

// queryID stands in for PostgreSQL's, which depends on OIDs and so differs between shards.
func queryID(query string) string {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(query)) // it never fails
	return strconv.FormatInt(int64(hash.Sum64()), 10)
}
