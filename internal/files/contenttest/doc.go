// Package contenttest uploads, downloads and audits content in a filestest.Store.
package contenttest
