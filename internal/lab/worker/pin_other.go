//go:build !linux

package worker

import "errors"

func pinProcess(int) error { return errors.ErrUnsupported }
