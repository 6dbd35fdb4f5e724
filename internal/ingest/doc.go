// Package ingest splits files and trees into chunks, and saves those with their manifests and parity, in bounded memory.
package ingest
