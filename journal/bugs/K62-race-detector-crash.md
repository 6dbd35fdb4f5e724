# K62: the Go runtime crashed under the race detector

- **Found by** a run of the checks.
- **Symptom.** One of four runs ended the tests of `transport` with SIGSEGV in `runtime.(*timer).maybeRunChan`.
- **Cause.** In Go 1.26.12, a timer that is already due runs on the goroutine that resets or receives it, and all timers of a `synctest` bubble share one race context. An independent tester (a model) showed that without Lumen: 15 of 15 runs crashed on 4 processors, and none on one.
- **Fix.** `.ci/race` gives one processor to each package that uses bubbles, and runs each of its tests as a process of its own. No test was dropped, and `go test ./...` still runs them on all processors.
- **Attempt, undone.** An overlay of `synctest.Test` gave each test two processors until its first bubble. The tests without a bubble passed once that way, with no race. It depends on the text of the standard library and on where the toolchain is installed.
- **Cost.** The detector sees fewer interleavings in those packages.
- **Tests.** `.ci/race`. Its first run, of about 740 processes, had no failure.
