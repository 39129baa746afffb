package source

import "io/fs"

// StatusOf returns the zero Status on a system that gives none.
func StatusOf(info fs.FileInfo) Status { return statusOf(info) }
