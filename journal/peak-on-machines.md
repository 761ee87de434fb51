# The peak on separate machines

## The question

On one machine with 32 cores, `three-sites` fills the cores at about 4,000 checks a second. So nothing of this release has run at 18,000.
What are the wait, the misses and each role's CPU at that rate, and which part is the first to be full? By the costs on one machine, the smallest cluster that can answer has 27 machines and 196 cores.
