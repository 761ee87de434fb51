#!/usr/bin/env bash
# northline.md: checking again does not clear a proxy's gap. Chromium is 10 ms behind a plain SOCKS proxy, and the limit is 8 ms.
# A cheater tries 12 wagers in each of VISITS visits (4), with patience and without, and none may be taken. Honest bettors on the same line are counted too.
# LINE is the line's round trip and jitter, in ms (12 16). CONTROL=1 has no jitter. RIGS is the folder of the testers' scripts. It needs Chromium.
. "${RIGS:-$(dirname "$0")/..}/newcomer/rig.sh"
up; line=${LINE:-12 16}; [ -z "${CONTROL:-}" ] || line="20 0"; home home 1 "$line"
ip netns exec home python3 "$mine/socks.py" 1080 10 2>/dev/null &
export GAP=8 ASK SOCKS
for kind in patient plain; do for who in cheater honest; do
  ASK='{}' SOCKS=; [ $kind = plain ] || ASK='{"patience_ms": 1500}'; [ $who = honest ] || SOCKS=1080
  for visit in $(seq "${VISITS:-4}"); do node "$mine/browser.mjs" home 12 >>$who.$kind || setup_failed "the browser did not run"; done
  echo "$who, $kind: $(grep -c ^near $who.$kind) of $(wc -l <$who.$kind) taken. Gaps in order: $(awk '{print $2}' $who.$kind | xargs)"
done; done
[ "$(cat cheater.* | grep -c ^error)" -le 9 ] || setup_failed "$(grep -hm 1 ^error cheater.*)"
! grep -q ^near cheater.* || broken "a cheater who kept trying had $(cat cheater.* | grep -c ^near) wagers taken"
echo "no wager was taken through the proxy"
