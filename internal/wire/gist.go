package wire

import "strings"

// Gist is a step's text without a comment at either end, where tracing libraries put each request's own ID.
// It only tells which requests are alike, and no answer depends on it.
func (s *Step) Gist() string {
	sql := s.SQL
	if strings.HasPrefix(sql, "/*") {
		_, sql, _ = strings.Cut(sql, "*/")
	}
	if strings.HasSuffix(sql, "*/") || strings.HasSuffix(sql, "*/;") {
		sql = sql[:max(strings.LastIndex(sql, "/*"), 0)]
	}
	return sql
}
