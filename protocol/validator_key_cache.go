package protocol

import "sync"

// maxCachedValidatorKeys holds several of the largest sets, in about 1 MB.
const maxCachedValidatorKeys = 16 * MaxValidators

// validatorKeys serves every decoder of a validator set in the process. Consecutive sets share
// most members, so a chain of transitions costs one scalar multiplication per distinct key.
var validatorKeys = keyCache{capacity: maxCachedValidatorKeys, validate: PublicKey.Validate}

// keyCache memoizes the successes of validate, which must depend only on the key.
// Its contents therefore affect the duration of a call, and never the result.
type keyCache struct {
	capacity int
	validate func(PublicKey) error

	mutex     sync.RWMutex
	validKeys map[PublicKey]struct{}
}

func (c *keyCache) validateKey(key PublicKey) error {
	c.mutex.RLock()
	_, isCached := c.validKeys[key]
	c.mutex.RUnlock()
	if isCached {
		return nil
	}
	if err := c.validate(key); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.validKeys == nil || len(c.validKeys) >= c.capacity {
		c.validKeys = map[PublicKey]struct{}{}
	}
	c.validKeys[key] = struct{}{}
	return nil
}
