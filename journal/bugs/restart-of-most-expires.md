# Open challenges expired though one replica and the coordinators ran

**Found by** an independent tester (a model), with a record of clients' requests.

**How it showed.** Four of five replicas were restarted under light load on busy cores, and a new epoch often began.

**Cause.** Not established. By reading, two paths ended the epoch too soon. A replica that a proof had vouched for doubted its log in a later round. And a round gave up at a mark from a leader that had just been elected.

**Fix.** Both paths are gone. The tester's script then held in its one run. A proof that takes over a second still ends the epoch.

**Cost.** A real rollback is doubted up to a second later.

**Test.** Only that script. No test in the repository fails without the change.
