// Package vector chooses the engine that keeps and searches a shard's vectors, and gives the engines one interface.
package vector
