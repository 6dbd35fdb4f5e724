package trace

// The operations of an archive's coordinator.
const (
	// Publish records a file in the catalog, under a name of its own.
	Publish OperationKind = "publish"
	// Resolve looks up the name that Publish gave a file.
	Resolve OperationKind = "resolve"
	// Survey estimates the health of the network. It ignores its file.
	Survey OperationKind = "survey"
)

// IsArchiveOperation reports whether k transfers no file.
func (k OperationKind) IsArchiveOperation() bool { return k == Publish || k == Resolve || k == Survey }
