// Package storeddata tests that the present code opens the data directories of earlier releases.
package storeddata
