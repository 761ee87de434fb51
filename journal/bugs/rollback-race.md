# A rolled-back leader served whoever asked first

**Found by** independent testers (models) of the ledger and of backups.

**How it showed.** The replicas started on copies of their whole machines, while a coordinator that knew better kept running. A backup that began at once called itself complete, and lacked a returned verdict. Another coordinator could answer `not_found` for it, and then refuse the newer machines.

**Cause.** A leader served from its first command, and learned of a mark only from a request that it had begun to answer.

**Fix.** A replica with a log serves nobody for a second after its start. It keeps the latest mark that it is told meanwhile, or while there is no leader, and honours that before any request. Keeping the marks alone was tried first, and still failed in the third try: the election can end before a coordinator has connected again.

**Cost.** After a restart of all replicas, up to a second more without service. A coordinator that takes longer to connect counts as out of reach.

**Test.** `TestANewLeaderHonoursTheMarksThatItWasToldBeforeItServes`, `TestAReplicaThatHasJustStartedServesNobodyUntilAllCouldTellTheirMarks`.
