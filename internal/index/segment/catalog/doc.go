// Package catalog says whose a segment's rows are, and keeps their metadata as sorted values and columns.
package catalog
