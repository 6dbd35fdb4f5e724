package source

const SecretScanSize = secretScanSize

var ErrChanged = errChanged
