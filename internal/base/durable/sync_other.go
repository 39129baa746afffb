//go:build !linux

package durable

import "os"

// SyncData is Sync.
func SyncData(file *os.File) error { return file.Sync() }
