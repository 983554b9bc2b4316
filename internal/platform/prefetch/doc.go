// Package prefetch asks the processor to load memory into its caches. A miss takes
// hundreds of nanoseconds on a virtual machine, and unlike a load, a prefetch does
// not hold up the instructions after it.
package prefetch
