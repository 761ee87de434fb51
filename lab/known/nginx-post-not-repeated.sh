#!/bin/bash
# Behind packaging/nginx.conf, one server answers as a coordinator that is not ready does, and the other is ready. A sheet of
# 20 KB should reach the one that is ready.
. "$(dirname "$0")/lib/cluster.sh"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out fullchain.pem \
	-subj /CN=regioncheck.example.com 2>/dev/null || setup_failed "no certificate"
cp fullchain.pem ca.pem
sed -E -e 's/c([12])\.internal/127.0.7.1\1/' -e "s|/etc/nginx/regioncheck|$PWD|" "$lib/../../../packaging/nginx.conf" >site.conf
printf 'server { listen %s:8443 ssl; ssl_protocols TLSv1.3; ssl_certificate fullchain.pem; ssl_certificate_key key.pem; return %s; }\n' \
	127.0.7.11 503 127.0.7.12 204 >>site.conf
echo "daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; $(printf '%s_temp_path temp; ' client_body proxy fastcgi uwsgi scgi) include site.conf; }" >nginx.conf
nginx -p "$PWD" -c nginx.conf -e nginx.log &
must curl -skf https://127.0.0.1/v1/ready
for _ in 1 2 3 4 5 6; do
	head -c 20000 /dev/zero | curl -sk -o /dev/null -w '%{http_code}\n' -H 'Idempotency-Key: 0123456789abcdef' --data-binary @- https://127.0.0.1/v1/fleet/csv
done >statuses
grep -q 503 statuses && shows "$(grep -c 503 statuses) of 6 sheets got the 503 of the one that is not ready"
grep -qv 204 statuses && setup_failed "the answers were $(paste -s statuses)"
holds "every sheet reached the one that is ready"
