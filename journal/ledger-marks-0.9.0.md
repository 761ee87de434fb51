# The ledger's marks for 0.9.0, on eight machines

## The questions, written before the runs

On one machine TCP meets no delay of its own, and the driver plays a quarter of the load. Five replicas and three machines for the load, with 8 cores each, are the fewest that play all of it.

1. Do links with several lanes keep every follower current at 100,000 a second, and through the loss of the leader's zone?
2. On those links, does the chain or do two branches miss fewer?
3. With duplicates kept out of the log, do 200 tenants still halve the rate?
4. Which refusals are left, and does the new admission end them?
