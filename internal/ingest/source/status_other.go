//go:build !linux

package source

import "io/fs"

func statusOf(fs.FileInfo) Status { return Status{} }
