package release

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var tree = os.DirFS(root)

// texts returns the files that match the patterns, by their paths in the tree.
func texts(t *testing.T, tree fs.FS, patterns ...string) map[string]string {
	found := map[string]string{}
	for _, pattern := range patterns {
		names, err := fs.Glob(tree, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, names, pattern)
		for _, name := range names {
			text, err := fs.ReadFile(tree, name)
			require.NoError(t, err)
			found[name] = string(text)
		}
	}
	return found
}

// captures returns what the pattern's group holds in each match.
func captures(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

func anchors(page string) (found []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range captures(`(?m)^#+ (.*)`, page) {
		found = append(found, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return found
}

func TestEveryLinkLeadsSomewhere(t *testing.T) { checkLinks(t, tree) }

func checkLinks(t *testing.T, tree fs.FS) {
	pages := texts(t, tree, "*.md", "docs/*.md", "journal/*.md", "journal/*/*.md")
	for name, page := range pages {
		for _, link := range captures(`\]\(([^):]+)\)`, page) {
			file, anchor, _ := strings.Cut(link, "#")
			target := name
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			_, err := fs.Stat(tree, target)
			if assert.NoError(t, err, name) && anchor != "" {
				assert.Contains(t, anchors(pages[target]), anchor, "%s links to %s", name, link)
			}
		}
	}
}

func TestTheManualNamesOnlyTestsThatExist(t *testing.T) {
	var tests []string
	sources := texts(t, tree, "cmd/*/*_test.go", "internal/*/*_test.go", "internal/*/*/*_test.go", "internal/*/*/*/*_test.go")
	t.Run("for the known issues", func(t *testing.T) { checkKnownIssues(t, sources) })
	for _, source := range sources {
		tests = append(tests, captures(`(?m)^func (Test\w+)`, source)...)
	}
	for name, page := range texts(t, tree, "docs/*.md") {
		for _, test := range captures("`(Test[A-Z]\\w+)`", page) {
			assert.True(t, slices.Contains(tests, test), "%s names %s", name, test)
		}
	}
}
