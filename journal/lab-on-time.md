# Keeping the lab on time

The proxies shared 11 of 32 cores with coordinators, replicas and the generator, at equal priority, and were over 100 ms late at p99.
Each line and proxy now has a session of its own, which Linux's autogroup weighs like all the nodes together. On six full cores that took the proxies' lateness at p50 from 3.4 ms to 0.1.
