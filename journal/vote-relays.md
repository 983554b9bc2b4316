# Making a height cheap

## Problem

On the reference fleet, each added height cost a validator 130 to 170 ms of CPU time, so short blocks were unaffordable. With 150 validators it sends and receives 596 votes a height, each in a packet of its own.

## Result

In the simulator, with 150 validators, 3,000 tx/s, 100 ms blocks and one seed (`faulttail -rate 3000 -discount 50 -fault none -block-interval 100ms -outage 3s -load 3s`):

| Votes | Cores | Messages sent per second |
|---|---|---|
| Direct | 0.68 | 1,262 |
| Sampled collectors | 0.27 | 363 |
| Regional collectors | 0.25 | 331 |
