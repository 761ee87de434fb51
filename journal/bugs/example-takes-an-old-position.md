# The wager example checked again with an old position

**Found by** the tester who played a sportsbook's first days (a model), at 0.8.0.

**How it showed.** A bettor bet just inside Colorado and drove into Wyoming. 30 s later the example made a new check, and took the bet on the position from before.

**Cause.** The page let the browser answer from a cache of 60 s, where a session near the border lasts 30 s. It did not say how old the position was, so neither the service nor the book could allow for that.

**Fix.** A check takes no position from the cache. The page sends its age, from which the backend makes `measured_at`: a date would refuse every bettor whose clock is wrong. The book counts the time to the border from then.

**Cost.** Each check waits for the device's fix, for at most 3 s.

**Tests.** "a check takes no position from the browser's cache, and says how old its own is" and "the time to the border counts from the device's position".
