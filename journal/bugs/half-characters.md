# Half of a character changed the subject in Java

**Found by** a tester of the clients (a model), on 0.8.0, in 3 runs of 3.

**How it showed.** A name was cut in the middle of an emoji, and Java had its verdict saved under the subject `ann?`. Given a token with such text, the Python gate raised `UnicodeEncodeError`, which callers take for a failure to fetch the keys.

**Cause.** Java's `getBytes` writes a question mark for half of a surrogate pair. The Python gate caught only PyJWT's errors.

**Fix.** `Ask` refuses such text in any member, with an `IllegalArgumentException`. The Python gate calls a token forged unless it is ASCII text.

**Tests.** `refusesAnAskWithHalfOfACharacter` and `test_a_forgery_is_refused`.
