# F121: a relay recycled a buffer that the transport still wrote to

- **Found by** four independent testers (models), by reading.
- **Symptom.** In a test that delays the relay's answer, bytes of a relayed upload appear in another user's pooled buffer. It has not been seen on real processes, where the window is microseconds.
- **Cause.** `forwardCall` released the request's body before the answer was queued. If the target answered early, the body was still arriving.
- **Fix.** The release follows the answer.
- **Cost.** None.
- **Test.** `TestRelayKeepsItsBufferWhileTheBodyArrives`.
