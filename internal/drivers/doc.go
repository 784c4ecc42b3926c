// Package drivers tests real drivers, ORMs and migration tools against a cluster.
//
// Each program here migrates its own tables, uses them, and then opens a
// transaction and prints "fail over". Once all have, the test kills every
// primary, and answers each with a line. They go on with the same connections.
package drivers
