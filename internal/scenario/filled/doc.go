// Package filled tests zoneproof.shard_table on tables that have rows, in a running cluster.
package filled
