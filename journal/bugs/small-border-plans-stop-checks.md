# Plans for one tenant's borders stop every tenant's checks

**Found by** the tester of the core (a model), on a cluster. One batch of asks with no hint, on ten thin borders of 19,500 points under six policies, left another tenant with no verdict for 7 to 13 s.

**Cause.** Only shapes of over 20,000 points took their tenant's turns. A smaller border's plans were made at its first ask, in the queue that all tenants share, for the price of that ask. One plan can test 36,000 places against the border.

**Fix.** An ask or a preparation first looks whether its plan has been made, for its policy and the verifiers that are up. If not, it is made in the tenant's turn, whatever the border's size. Such an ask waits up to 5 s.

**A wrong first fix** used the turns of intricate checks, which wait only 50 ms. The tester of this fix (a model) showed that another tenant with a large border then got 16 verdicts of 667. Plans now have turns of their own.

**Cost.** Each ask makes that look. An ask with a hint now waits for the plan for asks with none, which it needs if its hint is of no use.

**Left.** A verdict that aims a second look still plans in the queue if the fleet changed after its ask, or if it is submitted at another coordinator.

**Test.** `TestPlansAreMadeInTheirTenantsTurns`.
