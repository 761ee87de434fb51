# Where the time goes

## The question

`herd` asks for 100,000 whole checks a second, which is twenty times what one machine can play. Before the speed work of 0.8.0: where does a check's time go at that rate, and which machines are full?
[The last run](herd.md) needed 98 machines and did not measure them. By its costs, the smallest cluster that can answer has 87, with 8 cores each.
