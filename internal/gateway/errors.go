package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/search"
	"github.com/lumen-archive/lumen/internal/takedown"
)

var errUnknownURL = errors.New("unknown URL")

// errServiceWorker refuses a script whose generated responses would have no policy.
var errServiceWorker = errors.New("service workers are not allowed")

// failure is what a client learns of an error, whose own text can name the server's files.
type failure struct {
	Status          int
	Cause, NextStep string
	retryAfter      string
}

// isInconclusive reports whether the content may exist and be allowed.
func (f failure) isInconclusive() bool {
	return f.Status == http.StatusTooManyRequests || f.Status >= http.StatusInternalServerError
}

func describeError(err error) failure {
	refusedRanges, isRangeError := errors.AsType[rangeError](err)
	switch {
	case refusedRanges.hasTooMany:
		return failure{Status: http.StatusRequestedRangeNotSatisfiable, Cause: fmt.Sprintf("The request has more than %d ranges.", maxRangeCount),
			NextStep: "Divide them among several requests."}
	case isRangeError:
		return failure{Status: http.StatusRequestedRangeNotSatisfiable, Cause: "The range is malformed, or starts past the end of the file.",
			NextStep: "Content-Range has the file's size."}
	case errors.Is(err, errPreconditionFailed):
		return failure{Status: http.StatusPreconditionFailed, Cause: "The content is not the one that the request names.", NextStep: "Start the download again."}
	case errors.Is(err, manifest.ErrInvalidCID):
		return failure{Status: http.StatusBadRequest, Cause: "This is not a valid CID.",
			NextStep: "A CID has 59 characters, and starts with bafkr4i or bafyr4i. Check that it was copied whole."}
	case errors.Is(err, search.ErrInvalidQuery):
		return failure{Status: http.StatusBadRequest, Cause: "This is not a valid search.", NextStep: "Use fewer words, and start at the first page."}
	case errors.Is(err, catalog.ErrInvalidName):
		return failure{Status: http.StatusBadRequest, Cause: "This is not a valid name.", NextStep: "Check its spelling and its length."}
	case errors.Is(err, errAmbiguousHost):
		return failure{Status: http.StatusBadRequest, Cause: "This host stands for names of several publishers.",
			NextStep: "Open /lumen/PUBLISHER/NAME/ on the gateway, or the site of the CID."}
	case errors.Is(err, takedown.ErrBlocked):
		return failure{Status: http.StatusUnavailableForLegalReasons, Cause: "This content has been taken down.",
			NextStep: "The archive's moderators, or this gateway's operator, can say why."}
	case errors.Is(err, errServiceWorker):
		return failure{Status: http.StatusBadRequest, Cause: "Archived sites cannot use service workers.", NextStep: "Tell the site's publisher."}
	case errors.Is(err, fs.ErrInvalid):
		return failure{Status: http.StatusBadRequest, Cause: "The path is not valid.", NextStep: "Check its spelling."}
	case errors.Is(err, errUnknownURL):
		return failure{Status: http.StatusNotFound, Cause: "This gateway serves files at /lumen/CID/PATH.",
			NextStep: "If a link in an archived site led here, enter the site's CID and open it as a website."}
	case errors.Is(err, download.ErrNotFound):
		return failure{Status: http.StatusNotFound, Cause: "The archive does not have this content.",
			NextStep: "Check the CID or name, and that it belongs to the archive that this gateway serves."}
	case errors.Is(err, files.ErrPathNotFound):
		return failure{Status: http.StatusNotFound, Cause: "The CID has no file or directory at this path.",
			NextStep: "Check the path's spelling and letter case."}
	case errors.Is(err, files.ErrNotDirectory):
		return failure{Status: http.StatusNotFound, Cause: "This is a file, not a directory.", NextStep: "Remove the slash at the end of the URL."}
	case errors.Is(err, errAmbiguousRange): // curl and wget take 416 for a finished download.
		return failure{Status: http.StatusPreconditionRequired, Cause: "Another edition of the name may have other content in this file.",
			NextStep: "Download the whole file, use the CID, or send If-Range."}
	case errors.Is(err, errArchiveResumption):
		return failure{Status: http.StatusPreconditionRequired, Cause: "The download of an archive cannot be resumed.", NextStep: "Download the whole archive."}
	case errors.Is(err, errBusy), errors.Is(err, files.ErrDownlinkFull):
		return failure{Status: http.StatusTooManyRequests, Cause: "There are " + err.Error() + ".", NextStep: "Try again in a moment.", retryAfter: "1"}
	case errors.Is(err, download.ErrNoRecord):
		return failure{Status: http.StatusGatewayTimeout, Cause: "The nodes that answered have no record of this content.",
			NextStep: "Check the CID for a typo. If it is right, try again in a minute.", retryAfter: "30"}
	case errors.Is(err, download.ErrTimeout), errors.Is(err, context.DeadlineExceeded):
		return failure{Status: http.StatusGatewayTimeout, Cause: "No node with this content answered in time.",
			NextStep: "The content may exist. Try again in a minute.", retryAfter: "30"}
	case errors.Is(err, manifest.ErrInvalid):
		return failure{Status: http.StatusBadGateway, Cause: "The CID does not name a valid file or directory.", NextStep: "Tell its publisher."}
	}
	return failure{Status: http.StatusBadGateway, Cause: "The gateway cannot reach the archive.",
		NextStep: "Try again later, or tell the gateway's operator, whose log has the details."}
}

func (g *gateway) sendError(w *response, r *http.Request, err error) {
	f := describeError(err)
	w.WriteHeader(f.Status)
	if f.Status == http.StatusTooManyRequests && !errors.Is(err, errClientBusy) {
		f.retryAfter = strconv.Itoa(g.retries.chooseDelaySeconds())
	}
	if f.retryAfter != "" {
		w.Header().Set("Retry-After", f.retryAfter)
	}
	line := fmt.Sprintf("%d %s: %s %s", f.Status, http.StatusText(f.Status), f.Cause, f.NextStep)
	w.Header().Set("Lumen-Error", line)
	w.Header().Set("Vary", "Accept, User-Agent")
	if f.Status == http.StatusTooManyRequests {
		w.Header().Set("Connection", "close") // An idle connection takes about as much memory as a request.
	}
	if refused, isRangeError := errors.AsType[rangeError](err); isRangeError {
		w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", refused.size))
		if savesErrorBodies(r) && !refused.hasTooMany {
			w.Header().Set("Content-Length", "0") // Resuming a complete file adds nothing, and is no failure.
			return
		}
	}
	if savesErrorBodies(r) {
		w.Header().Set("Content-Length", "1") // The server closes the connection, since that byte never follows.
		return
	}
	// Either write fails only if the client is gone.
	if prefersMediaType(r, "text/html", "text/plain") {
		_ = g.sendPage(w, r, "error", map[string]any{"Failure": f, "StatusText": http.StatusText(f.Status), "Layout": g.buildErrorLayout(r)})
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(line)+1))
	if r.Method != http.MethodHead {
		_, _ = io.WriteString(w, line+"\n")
	}
}
