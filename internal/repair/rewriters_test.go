package repair

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

func TestRewriterIsAdmittedFromItsSurveyUntilTheTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		storedKey, holders := chunk.Key{1}, makeHolderKeys(2)
		var surveyCount atomic.Int32
		admission := newRewriterAdmission(func(key chunk.Key) bool { return key == storedKey }, func(context.Context, chunk.Key) []identity.PublicKey {
			surveyCount.Add(1)
			return holders[:1]
		})
		if admission.admitsHolder(storedKey, holders[0]) || admission.admitsHolder(storedKey, holders[1]) || admission.admitsHolder(chunk.Key{2}, holders[0]) {
			t.Error("a holder was admitted before any survey")
		}
		go admission.runSurveys(t.Context())
		time.Sleep(rewriterTTL / 2)
		if count := surveyCount.Load(); count != 1 {
			t.Errorf("%d surveys ran, expected 1 for the stored chunk", count)
		}
		if !admission.admitsHolder(storedKey, holders[0]) {
			t.Error("the damaged holder was refused after the survey")
		}
		time.Sleep(rewriterTTL / 2)
		if admission.admitsHolder(storedKey, holders[0]) {
			t.Errorf("the damaged holder was admitted %v after the survey", rewriterTTL)
		}
		synctest.Wait()
		if admission.admitsHolder(storedKey, holders[1]) {
			t.Error("an intact holder was admitted")
		}
	})
}
