# shellcheck shell=bash
# What the cases of watched servers add to cluster.sh.

today=$(date -u +%F)
# enrol NAME INTERVAL [REGION] enrols a server, by default in the region US.
enrol() {
	printf 'name,country,site,lat,lon,interval,key\n%s,%s,Mid,39,-105.5,%s,%s\n' $1 ${3:-US} $2 "$(regioncheck keygen $1.key)" >$1.csv
	must tenant fleet enrol $1.csv
}
# run_agent NAME starts the server's agent, which `stop` ends.
run_agent() {
	env -u REGIONCHECK_API_KEY_FILE GOMAXPROCS=2 "$RC" agent --tenant north --key $1.key --name $1 2>>$1.log &
	echo $! >$1.pid
}
# server_is NAME FILTER succeeds if the filter is true of the server's status.
server_is() {
	tenant fleet status --json >fleet.json 2>/dev/null
	is "any(.servers[]; .name == \"$1\" and ($2))" fleet.json
}
confirmed() { server_is $1 '.state == "confirmed"'; }
statement() { tenant fleet statement --from $today >statement.txt; }
