package node

import (
	"encoding/json"

	"github.com/lumen-archive/lumen/internal/disk"
)

const downlinkFileName = "downlink.json"

type downlinkRecord struct {
	BytesPerSecond int64 `json:"bytes_per_second"`
}

// rememberDownlink loads the capacity that an earlier client of this network has measured, and saves it at Close.
// It is only a hint, so a damaged file is ignored, and a new one is not synced.
func (n *Node) rememberDownlink() {
	if n.config.PeerDirectory == "" {
		return
	}
	file := n.config.getPeerFile(downlinkFileName)
	var record downlinkRecord
	if data, err := file.read(); err == nil && json.Unmarshal(data, &record) == nil {
		n.downloader.SetRememberedCapacity(record.BytesPerSecond)
	}
	n.closers = append(n.closers, func() error {
		if err := saveDownlink(file, n.downloader.GetCapacity()); err != nil {
			n.config.Logger.Info("cannot save the downlink's capacity", "error", err)
		}
		return nil
	})
}

func saveDownlink(file stateFile, bytesPerSecond int64) error {
	record := downlinkRecord{BytesPerSecond: bytesPerSecond}
	if record.BytesPerSecond == 0 {
		return nil
	}
	if err := file.prepare(); err != nil {
		return err
	}
	data, _ := json.Marshal(record) // An integer always has an encoding.
	return disk.ReplaceFile(file.fs, file.path, disk.WriteOptions{Mode: 0o600}, data)
}
