package rpc

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/identity"
)

// keyCache remembers exchange keys, whose derivation takes longer than the rest of a call. It is
// direct-mapped by a key's first byte.
type keyCache struct {
	mutex   sync.Mutex
	entries [256]keyCacheEntry
}

type keyCacheEntry struct {
	key         identity.PublicKey
	exchangeKey [32]byte
	isValid     bool
}

func (c *keyCache) deriveExchangeKey(key identity.PublicKey) ([32]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := &c.entries[key[0]]
	if entry.isValid && entry.key == key {
		return entry.exchangeKey, nil
	}
	exchangeKey, err := key.DeriveExchangeKey()
	if err == nil {
		*entry = keyCacheEntry{key, exchangeKey, true}
	}
	return exchangeKey, err
}
