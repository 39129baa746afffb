//go:build !linux

package blobstore

import "os"

func punchHole(*os.File, gap) {}
