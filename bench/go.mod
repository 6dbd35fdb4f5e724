module github.com/lumen-archive/lumen/bench

go 1.26.0

require github.com/lumen-archive/lumen v0.0.0

replace github.com/lumen-archive/lumen => ..
