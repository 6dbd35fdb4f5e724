// Package clienttest tests the gateway with real clients: Chromium, wget, rclone, fsspec and nginx.
// It is a module of its own, so that users of the library do not inherit a browser driver.
package clienttest
