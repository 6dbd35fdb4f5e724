# One rule for the ranges of a name

## The problem

The gateway had a rule each for curl, wget and rclone, so every other program could join ranges of two editions (F139). fsspec did.

## Options

| Option | Verdict |
|---|---|
| Redirect every request of a name to its CID | `curl` without `-L` would save an empty file and exit 0. Clients that request each range anew follow the redirect anew |
| Refuse every range of a name without a validator | Breaks resuming and seeking for the usual name, which has one edition |
| Refuse only ranges that do not start at 0 | Parallel ranges arrive in any order, so the first can be the one of the new edition |
| **Refuse any part without a validator, unless all editions agree on the file** | Chosen |

That rule alone would stop seeking in a video that has changed. A player's first request is `bytes=0-`, and it sends later ones to the
URL that answered, so that request is redirected to a URL with the `ETag` in its query. A redirect to the CID would leave a site's origin,
which its policy forbids. `TestBrowserSeeksInAFileThatChangedBetweenEditions` checks this in Chromium.

The rule replaced rclone's 416, which refused its resumptions even for a name with one edition.

## Cost

Each unvalidated range of a name lists that name's editions, and reads the path in each, mostly from the cache. fsspec and `curl -r` now get 428 for a
file that has ever changed, and have to use its CID.

## Pasted links

The form and the denylist each had a parser, and each misread some links (F506, F508, F531). `internal/link` now returns every reading of a text.
The form opens the first that exists. A denylist applies all, and logs a line's number if none matches any content.
Refusing an ambiguous line was the other option, but `Track #1.mp3` is a common file name, and such lists already exist.
