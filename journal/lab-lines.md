# Cheaper delay lines and stations

## The problem

In [the last herd](where-the-time-goes.md) the delay lines took 1,490 µs a check, and the stations' own processes about 430 more. The lines were 3 ms late at p99, so few checks were confirmed.
Each of 44 machines gave three cores to lines, whatever it served. Gob and `net/rpc` were about 70% of a station's process, and 35% of a load host's work.

## The question for machines

Four cores here cannot hold a station beside its verifiers. On virtual machines with tunnels: how full may a station be, should a line sleep, and does a short measurement before a run find the machines that their hosts will starve?
`three-sites` at 18,000 a second on about 20 machines is the smallest run that can say.
