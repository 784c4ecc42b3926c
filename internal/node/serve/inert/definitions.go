package inert

import "regexp"

// Such DDL makes no function, loads no library and names no setting. It evaluates only its own expressions, and those of the tables that it names.
var plainDefinition = regexp.MustCompile(`(?i)^((create|alter|drop)\s+(table|sequence|(unique\s+)?index)|truncate|comment)\s`)

// DefinesPlainly reports whether DDL is sure to leave nothing in its backend that a reset would miss, if the database has no users' code.
func (j *Judge) DefinesPlainly(sql string) bool {
	sql = skipComments(sql)
	return plainDefinition.MatchString(sql) && j.scan("SELECT "+sql).hazards&(anywhere|whenWritten) == 0
}
