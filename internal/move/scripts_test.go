package move_test

import (
	"testing"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestScriptsKeepTheData(t *testing.T) {
	t.Parallel()
	url := devtest.Share(t, dev.Options{Shards: 2, Routers: 1}).URL(0)
	for _, c := range []struct {
		name string
		test func(site)
	}{
		{"a script with transactions of its own", site.ownTransactions},
		{"a script with settings of its own", site.ownSettings},
		{"a setting that a trigger makes", site.triggersSetting},
		{"rows that are not lines", site.rowsThatAreNotLines},
		{"rows that depend on earlier ones", site.rowsThatDependOnOthers},
		{"privileges that a sequence's owner gave up", site.privilegesThatAnOwnerGaveUp},
		{"a statement that doesn't parse in a check", site.unparsedInACheck},
		{"lines below the end", site.linesBelowTheEnd},
		{"a source with another collation", site.otherCollation},
		{"code in a check", site.codeInACheck},
		{"a key's sequence that a trigger shares", site.sequenceOfAKey},
		{"a row that is deleted between two runs", site.deletedMeanwhile},
		{"a sequence that is set back meanwhile", site.lateRewind},
		{"a sequence that only a trigger draws from", site.sequenceOfATrigger},
		{"rows that no COPY into several shards takes", site.rowsForOneShardAtATime},
		{"a table that is emptied between two runs", site.emptiedMeanwhile},
		{"a partition or another role's table that is emptied between two runs", site.partlyEmptiedMeanwhile},
		{"a partition whose rows are deleted between two runs", site.partitionDeletedMeanwhile},
		{"an empty partition that is rewritten between two runs", site.emptyPartitionRewrittenMeanwhile},
		{"a table that keeps its rows between two runs", site.resumedUnharmed},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := site{t, url, open(t, url)}
			defer s.empty()
			c.test(s)
		})
	}
}
