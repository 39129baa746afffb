//go:build !linux

package segfile

import (
	"errors"
	"os"
)

// Other systems leave files mapped, and verify each read.
const canCopy = false

func load([]byte)                    {}
func isResident([]byte) bool         { return true }
func uncache(*os.File, int64, int64) {}

type private struct{ bytes []byte }

func newPrivate(int) (*private, error) { return nil, errors.ErrUnsupported }
func (*private) moveTo([]byte) error   { return errors.ErrUnsupported }
func (*private) free()                 {}
