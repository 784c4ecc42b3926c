package release

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// checkKnownIssues requires that the page, the journal and the tests' sources agree on which bugs are open.
func checkKnownIssues(t *testing.T, sources map[string]string) {
	const page, link = "docs/known-issues.md", `journal/bugs/([\w-]+)\.md`
	text := texts(t, tree, page)[page]
	reproduced, _, _ := strings.Cut(text, "\n## Not reproduced\n")
	named, listed := captures(link, text), captures(link, reproduced)

	var expected []string
	for name, source := range sources {
		for _, bug := range captures(`\.(?:Expect|expectDifference)\([\w.]+, "([\w-]+)"`, source) {
			assert.True(t, slices.Contains(listed, bug), "%s expects %s, which %s doesn't list", name, bug, page)
			expected = append(expected, bug)
		}
	}
	isExpected := func(bug string) bool { return slices.Contains(expected, bug) }
	for _, entry := range captures(`(?m)^- (.*)`, reproduced) {
		assert.True(t, slices.ContainsFunc(captures(link, entry), isExpected), "no test is expected to fail for: %s", entry)
	}

	saysOpen := regexp.MustCompile(`\A# .*\(.*\bopen\b.*\)\n|\*\*(Still open|Not fixed)`)
	for name, report := range texts(t, tree, "journal/bugs/*.md") {
		if saysOpen.MatchString(report) && !strings.Contains(report, "[stated limit]") {
			assert.True(t, slices.Contains(named, strings.TrimSuffix(path.Base(name), ".md")), "%s is open, and %s doesn't name it", name, page)
		}
	}
}
