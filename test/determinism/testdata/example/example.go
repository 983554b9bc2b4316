// Package example contains each kind of violation, and similar code that is permitted.
package example

import (
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	clock "time"
)

type balances map[string]int

func useForbiddenConstructs(values balances, group *sync.WaitGroup) {
	for range values { // violation: map iteration
	}
	_ = slices.Collect(maps.Keys(values)) // violation: map iteration
	new(sync.Map).Range(nil)              // violation: map iteration
	_ = maphash.MakeSeed()                // violation: use of hash/maphash.MakeSeed
	_ = int(clock.Second.Seconds())       // violation: floating point
	_ = clock.Now                         // violation: use of time.Now
	_ = rand.IntN(2)                      // violation: use of math/rand/v2.IntN
	_ = net.Dial                          // violation: use of net.Dial
	go clear(values)                      // violation: goroutine
	group.Go(func() {})                   // violation: goroutine
	select {}                             // violation: select statement
}

func usePermittedConstructs(values balances, first, second clock.Time) {
	_ = slices.Sorted(maps.Keys(values))
	_ = first.After(second)
	_ = rand.New(rand.NewPCG(1, 2)).IntN(1e3)
}
