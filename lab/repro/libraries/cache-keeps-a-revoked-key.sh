#!/usr/bin/env bash
# northline.md: a gate obeys a revocation within a minute. Its fetches go through an nginx that caches what the service lets it.
# A fetch after the revocation must not list the key. CONTROL=1: nginx has no cache.
. "$(dirname "$0")/rig.sh"
up
cache=keys
[ -z "${CONTROL:-}" ] || cache=off
echo "daemon off; master_process off; pid nginx.pid; events {}
	http { access_log off; $(printf '%s_temp_path temp; ' client_body proxy fastcgi uwsgi scgi) proxy_cache_path cache keys_zone=keys:1m;
	server { listen 127.0.7.100:8080; location / { proxy_pass $C1; proxy_cache $cache; } } }" >nginx.conf
PATH=$PATH:/usr/sbin nginx -p "$PWD" -c nginx.conf -e nginx.log &
fetch() { curl -sf -o keys.json http://127.0.7.100:8080/v1/keys; }
must fetch
old=$(jq -r '.keys[0].kid' keys.json)
regioncheck keys rotate signing --audit-key cluster/audit.key --force >/dev/null || setup_failed "no rotation"
regioncheck keys revoke $old --force >/dev/null 2>&1 || setup_failed "no revocation"
sleep 65
must fetch
grep -q $old keys.json && broken "the revoked key is still listed after 65 s"
holds "the revoked key is not listed"
