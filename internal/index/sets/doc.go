// Package sets has the sets that a shard's searches work with: bitmaps, runs of rows, and tables of hashed keys.
package sets
