//go:build !linux

package notepad

import "errors"

func memoryDir() (string, error) { return "", errors.ErrUnsupported }

func currentBoot() (boot, error) { return boot{}, errors.ErrUnsupported }
