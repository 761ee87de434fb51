# A store that spoilt `previous` turned travel off

**Found by** the tester of clients (a model).

**How it showed.** A tenant's store gave the token back cut to 1,024 characters, with a newline, or in quotes. A device then jumped 22 km in a second, and the sessions of all three languages answered `near`.

**Cause.** The service gave `bad_previous` for every token that it could not take. Callers took that for a revoked signing key, and asked again without it.

**Fix.** Only an unknown or revoked key gets that code. The rest get `bad_request`, which fails the check.

**Not chosen.** To have each session examine the token. That is one rule in four places, and leaves tenants' own code as it was.

**Cost.** A bettor whose entry is spoilt gets no check until the tenant empties it.

**Test.** `TestThePreviousVerdictMustBeTheSubjectsOwn`. Its refusals are the same, but for their code, and it has four more.
