# F821: A takedown during a download is reported only after the timeouts

- **Found by** taking down a file of 40 MB while readers at 16 Mbit/s fetched it, over UDP, TCP and WebRTC.
- **Symptom.** The readers ended 34 to 49 s after the takedown, and one had not ended after 70 s. That one received about 1,000 packets a second meanwhile, and used 44% of a core.
- **Cause.** Holders withheld the blocks, which a reader never takes for a takedown. It read its own blocklist again only after the fetch, and then the recovery from parity, had timed out.
- **Fix.** A fetch whose holders are missing reads the blocklist every second. The same readers end after 15 s, since a client asks for new takedowns only every 10 to 20 s.
- **Test.** `TestTakedownEndsARunningDownloadBeforeItsTimeout`.
