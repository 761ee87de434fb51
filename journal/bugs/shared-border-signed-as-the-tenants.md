# The operator's border was signed as the tenant's own

**Found by** an independent tester (a model) of a host's customers and their statements.

**How it showed.** A tenant had once uploaded the same file, and withdrawn it. `verify --border DE=shared` refused every later statement.

**Cause.** Any earlier upload of that hash made the border the tenant's, whatever had followed it.

**Fix.** It is the tenant's only if the tenant's version was in force at some time between the border's first and last use in the period. The times are compared in steady time.

**Cost.** None.

**Test.** `TestABorderIsTheTenantsOnlyWhileItsOwnVersionIsInForce`.
