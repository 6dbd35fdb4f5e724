// Package source reads the local files and trees of an upload. It applies exclusion patterns, finds likely secrets,
// and detects changes during the upload. It needs no network.
package source
