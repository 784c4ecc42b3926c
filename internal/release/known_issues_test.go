package release

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// checkKnownIssues requires that the README, the journal and the tests' sources agree on which bugs are open.
func checkKnownIssues(t *testing.T, sources map[string]string) {
	const page, link = "README.md", `journal/bugs/([\w-]+)\.md`
	_, text, _ := strings.Cut(texts(t, tree, page)[page], "\n## Known issues\n")
	text, _, _ = strings.Cut(text, "\n## ")
	reproduced := strings.Join(slices.DeleteFunc(strings.Split(text, "\n### "), func(part string) bool {
		return strings.HasPrefix(part, "No test yet\n") || strings.HasPrefix(part, "Not reproduced\n")
	}), "\n")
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
