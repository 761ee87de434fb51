# The Python gate passed respelt signatures

**Found by** an independent tester (a model) of the clients.

**How it showed.** A token whose signature had another last letter, or `!!!!` inside it, passed. Its claims were unchanged, but it got past a list of spent tokens.

**Cause.** PyJWT decodes base64 leniently, and the example lacked the check that the other two gates make.

**Fix.** The gate encodes the signature again, and compares. It costs nothing.

**Test.** `test_another_spelling_of_the_signature_is_refused` in `examples/python`.
