# A coordinator removed working verifiers that only it could not hear

**Found by** an independent reviewer (a model) of the fixes to keys and nodes.

**How it showed.** One coordinator was cut off from two of five verifiers, which still served the other. It removed both without force, and every ask got `no_coverage`.

**Cause.** A coordinator doubts itself only when it hears almost nobody. To it the two were down, so they seemed to serve nobody.

**Fix.** Coordinators tell each other which verifiers they hear. One that does not hear a verifier which another does answers its drain or removal with 503, and the client asks the next. So it does for another verifier's, if a region that those surround would stop being surrounded.
`status NAME`, and so the commands that ask it first, and `apply` weigh a change with the verifiers of each ready coordinator.

**Cost.** A list of names in each answer between coordinators, and one more weighing for each that hears other verifiers.

**Test.** `TestACoordinatorDrainsNoVerifierThatOnlyAnotherHears`.
