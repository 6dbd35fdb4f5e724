package source

import (
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

func getFileVersion(file *os.File) (fileVersion, error) {
	info, err := file.Stat()
	if err != nil {
		return fileVersion{}, err
	}
	// FILE_BASIC_INFO.
	var status struct {
		_, _, writeTime, changeTime, _ int64
	}
	err = windows.GetFileInformationByHandleEx(windows.Handle(file.Fd()), windows.FileBasicInfo, (*byte)(unsafe.Pointer(&status)), uint32(unsafe.Sizeof(status)))
	return fileVersion{size: info.Size(), modificationTime: status.writeTime, changeTime: status.changeTime}, err
}
