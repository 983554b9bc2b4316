# One validator on 400 GB

## The questions

No development machine has the disk for this state, so a volume over many small machines has to answer these:

1. Does a validator of 8 cores upgrade from release 5.1 to 6 under load, and hold a burst of payments with IDs, in 12 GiB?
2. How fast does it replay 20,000 blocks of 3,000 uniform transfers across the activation?
3. Does its whole state then equal the model's?

The replay needs a second copy of the state, so the smallest cluster is two machines of 8 cores and 52 of one core for their disks.
