// Package rights has only tests, of a cluster whose tables have several owners: what one
// role's command does to another's rows and grants, and what another's code can reach meanwhile.
package rights
