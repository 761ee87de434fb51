# One cell's flood of packets can cost another cell its checks

**Found by** a second reader of cells. An independent tester (a model) wrote the case.

**How it shows.** In the verifier's model of costs, one cell's provers send fifteen times the hellos that it can serve. Another cell, at a fifth of the capacity, lost 388 exchanges in the two seconds of the flood.
At three times the capacity it loses none.

**Cause.** Exchanges are divided between cells, but a packet must be read and its pass checked before its cell is known. That costs a fifteenth of an exchange, so such a flood fills the one socket and the one loop.
Browsers' TLS handshakes come before the cell is known too. The case does not play those.

**Why it is open.** It needs a socket, and so a port, for each cell, which changes the plan of the fleet. A cell's coordinators stop issuing challenges for a full verifier, so it takes provers that repeat their hellos, or a compromised cell.
