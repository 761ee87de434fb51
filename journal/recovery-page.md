# A page for three in the morning

## The problem

A reviewer (a model) found that the page on recovery named 14 commands and 19 flags, had no table to choose between `force`, `restore` and `recover`, and used shell functions that exist only in the one-machine rehearsal. `force` was on another page.

## Options

| Option | |
|---|---|
| One command that chooses and runs the procedure | Not built. It would have to stop services and move folders on other hosts, and the choice turns on what only the operator knows: which hosts will return |
| A block for each host | Not taken. A restore would change shells ten times |
| **One root shell on the survivor, with `ssh` loops** | Taken. Rare cases and all about backups moved to their own page |

CI still runs the page as written. `.ci/runbooks` gives `ssh`, `scp` and `systemctl` the meaning of a node's folders and process, so **no real systemd or sshd has run it**.
Writing it for real hosts showed that the old advice to rename the data folder fails where the manual says to mount a disk. The page now moves the folder's contents.

No flag was needless once the coordinators' proof had gone: `--without-coordinator` concerns their high-water marks, which stay.
The three procedures use 10 commands and 10 flags.
