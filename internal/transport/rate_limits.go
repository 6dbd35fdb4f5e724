package transport

// SetRateLimits replaces Config.UploadRate and Config.DownloadRate. It leaves DownloadCap as it is.
func (e *Endpoint) SetRateLimits(uploadRate, downloadRate int64) {
	e.lock()
	defer e.unlock()
	if uploadRate != e.config.UploadRate {
		e.uplink.cappedLoad = pacer{}
	}
	e.config.UploadRate = uploadRate
	e.uplink.rateLimit = unlimitedRate
	if uploadRate > 0 {
		e.uplink.rateLimit = float64(uploadRate)
	}
	// Bodies that are partly granted still need a rate, so the granter stays in use.
	if downloadRate == 0 && e.config.DownloadRate > 0 {
		downloadRate = unlimitedRate
	}
	e.config.DownloadRate = downloadRate
}
