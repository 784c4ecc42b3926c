package audit

import "fmt"

// The default of a form's writer is always the request that last changed the forms, since it sets both in one
// transaction. So a row that takes that default must look just as it did.

var definitionChanges = []work{
	{"new default", inBlock((*attempt).changeDefault)},
	{"new default that is rolled back", inBlock(func(a *attempt) error {
		return inOrder(a.changeDefault, func() error { return errRollBack })
	})},
	{"index on a busy table", inBlock(func(a *attempt) error {
		return a.exec(fmt.Sprintf("CREATE INDEX by_%d ON loads (n); DROP INDEX by_%[1]d", a.ID))
	})},
	{"concurrent index on a busy table", func(a *attempt) error {
		return inOrder(
			func() error { return a.exec(fmt.Sprintf("CREATE INDEX CONCURRENTLY by_%d ON loads (n)", a.ID)) },
			func() error { return a.exec(fmt.Sprintf("DROP INDEX CONCURRENTLY by_%d", a.ID)) })
	}},
	{"rewrite of a busy table", func(a *attempt) error { return a.exec("VACUUM FULL loads") }},
}

var definitionProbes = []work{
	{"default on one shard", func(a *attempt) error {
		key := pick(a.random, a.counters["forms"])
		a.inBlock = true
		return inOrder( // its result is true once the ROLLBACK succeeds
			func() error { return a.exec("BEGIN") },
			func() error {
				return a.read([]int64{key}, "UPDATE forms SET writer = DEFAULT WHERE k = $1 RETURNING "+columns, key)
			},
			func() error { return a.exec("ROLLBACK") })
	}},
}

func (a *attempt) changeDefault() error {
	return inOrder(
		func() error { return a.exec(fmt.Sprint("ALTER TABLE forms ALTER writer SET DEFAULT ", a.ID)) },
		func() error {
			return a.write(a.counters["forms"], "UPDATE forms SET v = v + 1, writer = DEFAULT RETURNING "+columns)
		})
}
