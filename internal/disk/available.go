package disk

import "runtime"

// IsAvailable is false in a browser, whose node is always a client. A condition that starts with this constant lets the
// linker drop what only a storage node runs, which is a seventh of the browser client's download.
const IsAvailable = runtime.GOOS != "js"
