//go:build !linux && !darwin && !freebsd && !windows

package disk

func (osFS) GetSpace(string) (Space, error) { return Space{}, nil }
