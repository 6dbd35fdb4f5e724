package server

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxHintedAnswerSize keeps a manifest and its hints within the three datagrams that a new caller may be sent. More
	// hints would delay the manifest by the round trip that they save.
	maxHintedAnswerSize = 2400
	// hintOverhead is the encoded size of a wire.HolderHint without its contacts.
	hintOverhead = 12
	// A prediction takes some tens of microseconds, so these keep all of them to a few percent of a core.
	predictionRate, predictionBurst = 1000, 256
)

// holderPredictor tells readers without a wide routing table where large chunks probably are.
type holderPredictor struct {
	// predict is ReadConfig.PredictHolders.
	predict func(key chunk.Key, size int) []wire.Contact
	limiter *rate.Limiter
}

func newHolderPredictor(predict func(chunk.Key, int) []wire.Contact) holderPredictor {
	return holderPredictor{predict: predict, limiter: rate.NewLimiter(predictionRate, predictionBurst)}
}

// predictHolders returns nil for a small chunk, whose holders follow from the closest nodes.
func (p holderPredictor) predictHolders(request *rpc.Request, key chunk.Key, size int) wire.Contacts {
	if p.predict == nil || size < placement.MinLargeChunkSize || size > chunk.MaxSize || !p.limiter.AllowN(time.Now(), 1) {
		return nil
	}
	holders := p.predict(key, size)
	return request.ExportContacts(holders[:min(len(holders), wire.MaxPredictedHolders)])
}

// addHolderHints completes the answer to read, if body is the whole manifest of a file. A crowd gets none, since its
// holders are short of uplink.
func (p holderPredictor) addHolderHints(read *rangeRead, body []byte) {
	if !read.get.HolderHints || read.data.Hot || len(body) != int(read.data.Size) || len(body) >= maxHintedAnswerSize {
		return
	}
	decoded, err := manifest.Decode(body)
	if err != nil {
		return
	}
	answerSize := len(body)
	for _, part := range decoded.Parts[:min(len(decoded.Parts), wire.MaxHolderHints)] {
		holders := p.predictHolders(read.request, part.Link.CID.Key, part.Link.Size)
		encoded, _ := holders.MarshalBinary() // It never fails.
		answerSize += hintOverhead + len(encoded)
		if len(holders) == 0 || answerSize > maxHintedAnswerSize {
			return
		}
		read.data.HolderHints = append(read.data.HolderHints, wire.HolderHint{KeyPrefix: wire.GetKeyPrefix(part.Link.CID.Key), Holders: holders})
	}
}
