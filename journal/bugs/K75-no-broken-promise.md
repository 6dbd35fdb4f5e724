# K75, K76: no broken promise is known

| ID | Observation | Reason |
|---|---|---|
| K75 | The code has not run on Windows or macOS. Under Wine, one test of `store` timed out and the NAT-PMP mock did not answer. | It is a gap in testing, which the README states. The timeouts were of the first release's tests with stand-ins for system calls; the commands gave right bytes there. They remain untraced. |
| K76 | A paused node's process once disappeared, on a shared host, with no logs. | A stopped process runs no code, so it was killed from outside or had ended before the pause. The second would be a crash, which cannot be excluded and which the promises tolerate. The testbed reports every unexpected exit as an error. |
