// Package differential has only tests. They send the same statements to a cluster
// and to one stock PostgreSQL, and compare the answers.
package differential
