// Package asyncindex tests asynchronous global indexes on a running cluster (rule 21a).
package asyncindex
