package disk

import (
	"io/fs"

	"golang.org/x/sys/windows"
)

func (osFS) GetSpace(path string) (Space, error) {
	var available, total uint64
	name, err := windows.UTF16PtrFromString(path)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &available, &total, nil)
	}
	if err != nil {
		return Space{}, &fs.PathError{Op: "GetDiskFreeSpaceEx", Path: path, Err: err}
	}
	return Space{Total: int64(total), Available: int64(available)}, nil
}
