# F51: An archived site reaches another origin

- **Found by:** an independent tester (a model), on connectors.
- **Symptom:** A site's script loaded from and posted to another server, through a frame of an audio file or a service worker.
- **Cause:** Media, PDFs and a worker's generated responses had no policy.
- **Fix:** Every response of a site's origin has a policy with `form-action`, and service worker scripts are refused.
- **Cost:** Sites cannot register service workers. Those already registered stay in their browsers.
- **Test:** `TestEveryResponseOfASiteIsConfined`.
