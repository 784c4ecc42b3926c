// Package moves has only tests: of rows that move between shards.
package moves
